#!/usr/bin/env python3
"""Runs a server and a client in two new network namespaces, joined by a slow link of MTU 1500.

Needs root and iproute2. The server's address is 192.0.2.1. Ends when the client does.
"""

import argparse
import fcntl
import heapq
import os
import random
import select
import shlex
import struct
import subprocess
import time

TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_PACKET_INFO = 0x1001
MAX_QUEUE_DELAY_S = 0.5


def create_host(name: str, address: str) -> int:
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    request = struct.pack("16sH", name.encode(), IFF_TUN_WITHOUT_PACKET_INFO)
    fcntl.ioctl(descriptor, TUNSETIFF, request)
    for command in (
        f"netns add {name}",
        f"link set {name} netns {name}",
        f"-n {name} address add {address}/24 dev {name}",
        f"-n {name} link set {name} txqueuelen 10000 up",
    ):
        subprocess.run(["ip", *command.split()], check=True)
    return descriptor


def relay_packets(
    descriptors: list[int], options: argparse.Namespace, client: subprocess.Popen[bytes]
) -> None:
    queue: list[tuple[float, int, bytes]] = []
    busy_until = dict.fromkeys(descriptors, 0.0)
    start = time.monotonic()
    partition_start, partition_end = options.partition_s
    while client.poll() is None:
        timeout = max(queue[0][0] - time.monotonic(), 0) if queue else 0.1
        for source in select.select(descriptors, [], [], timeout)[0]:
            packet = os.read(source, 2048)
            now = time.monotonic()
            is_partitioned = partition_start <= now - start < partition_end
            is_lost = random.random() < options.loss_percent / 100
            if not (is_partitioned or is_lost or busy_until[source] > now + MAX_QUEUE_DELAY_S):
                transmission_s = len(packet) * 8e-6 / options.mbit_s
                busy_until[source] = max(busy_until[source], now) + transmission_s
                arrival_time = busy_until[source] + options.rtt_ms / 2000
                destination = descriptors[1 - descriptors.index(source)]
                heapq.heappush(queue, (arrival_time, destination, packet))
        while queue and queue[0][0] <= time.monotonic():
            os.write(*heapq.heappop(queue)[1:])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rtt-ms", type=float, required=True)
    parser.add_argument("--loss-percent", type=float, default=0, help="in each direction")
    parser.add_argument("--mbit-s", type=float, default=10_000, help="in each direction")
    parser.add_argument("--partition-s", type=float, nargs=2, default=(0, 0), help="start, end")
    parser.add_argument("server_command")
    parser.add_argument("client_command")
    options = parser.parse_args()
    names = [f"server{os.getpid()}", f"client{os.getpid()}"]
    processes = []
    try:
        descriptors = [create_host(names[0], "192.0.2.1"), create_host(names[1], "192.0.2.2")]
        for name, command in zip(
            names, (options.server_command, options.client_command), strict=True
        ):
            time.sleep(0.5)
            processes.append(subprocess.Popen(["ip", "netns", "exec", name, *shlex.split(command)]))
        relay_packets(descriptors, options, processes[1])
    finally:
        for process in processes:
            process.kill()
        for name in names:
            subprocess.run(["ip", "netns", "delete", name], check=False)


main()
