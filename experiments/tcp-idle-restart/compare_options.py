#!/usr/bin/env python3
"""Compares ways to send 16,100 bytes once a second in one round trip. Run under delay_link.py:

./delay_link.py --rtt-ms 200 "./compare_options.py server" "./compare_options.py client"
"""

import random
import socket
import struct
import sys
import threading
import time

ADDRESS = ("192.0.2.1", 7000)
REQUEST_BYTES = 16_100
RESPONSE_BYTES = 100
NOTIFICATION_BYTES = 230
WARM_UP_REQUEST_COUNT = 4
REQUEST_COUNT = 30
CLIENTS_PER_OPTION = 6
OPTIONS = [
    "cubic",
    "cubic+keep-warm",
    "cubic+split",
    "bbr",
    "bbr+padding",
    "bbr+restart",
    "bbr+unpaced",
    "bbr+stages",
]


def answer_requests(connection: socket.socket) -> None:
    stream = connection.makefile("rb")
    while header := stream.read(5):
        length, needs_response = struct.unpack("<I?", header)
        stream.read(length)
        if needs_response:
            connection.sendall(bytes(RESPONSE_BYTES))


def run_server() -> None:
    listener = socket.create_server(ADDRESS, backlog=1024)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    while True:
        threading.Thread(target=answer_requests, args=listener.accept()[:1]).start()


def send_frame(connection: socket.socket, length: int, needs_response: bool) -> None:
    connection.sendall(struct.pack("<I?", length, needs_response) + bytes(length))


def set_algorithm(connection: socket.socket, algorithm: str) -> None:
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm.encode())


def connect(algorithm: str) -> socket.socket:
    connection = socket.socket()
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    set_algorithm(connection, algorithm)
    connection.connect(ADDRESS)
    return connection


def send_without_pacing(connection: socket.socket) -> None:
    """Tries to send what BBR's pacing holds back. Linux keeps pacing the socket regardless."""
    set_algorithm(connection, "reno")
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    set_algorithm(connection, "bbr")


def call(connections: list[socket.socket], length: int, is_paced: bool = True) -> None:
    for connection in connections:
        send_frame(connection, length // len(connections), True)
        if not is_paced:
            send_without_pacing(connection)
    for connection in connections:
        connection.recv(RESPONSE_BYTES, socket.MSG_WAITALL)


def restart_bbr(connection: socket.socket) -> None:
    """Restarts BBR if that raises the pacing rate, which it derives from the current window."""
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 112)
    mss, rtt_us, cwnd, pacing_rate = struct.unpack_from("=16xI48xI8xI20xQ", info)
    if pacing_rate * rtt_us / 1e6 < 2.5 * cwnd * mss:
        set_algorithm(connection, "reno")
        set_algorithm(connection, "bbr")


def run_client(option: str, first_latencies: list[list[float]], latencies: list[float]) -> None:
    time.sleep(random.random())
    algorithm, _, technique = option.partition("+")
    connections = [connect(algorithm) for _ in range(2 if technique == "split" else 1)]
    if technique == "padding":
        call(connections, 128 << 10)
    if technique == "stages":
        for length_kib in (12, 24, 48, 48):
            restart_bbr(connections[0])
            send_frame(connections[0], length_kib << 10, False)
            time.sleep(1)
    for index in range(WARM_UP_REQUEST_COUNT + REQUEST_COUNT):
        start = time.monotonic()
        if technique in ("restart", "stages"):
            restart_bbr(connections[0])
        call(connections, REQUEST_BYTES, is_paced=technique != "unpaced")
        samples = first_latencies[index] if index < WARM_UP_REQUEST_COUNT else latencies
        samples.append((time.monotonic() - start) * 1000)
        send_frame(connections[0], NOTIFICATION_BYTES, False)
        while (remaining := start + 1 - time.monotonic()) > 0:
            time.sleep(min(remaining, 0.25))
            if technique == "keep-warm" and remaining > 0.25:
                send_frame(connections[0], 0, False)


def get_percentile(samples: list[float], percent: int) -> int:
    return round(sorted(samples)[len(samples) * percent // 100])


def run_clients() -> None:
    results: dict[str, tuple[list[list[float]], list[float]]] = {
        option: ([[] for _ in range(WARM_UP_REQUEST_COUNT)], []) for option in OPTIONS
    }
    threads = [
        threading.Thread(target=run_client, args=(option, *results[option]))
        for option in OPTIONS * CLIENTS_PER_OPTION
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    for option, (first_latencies, latencies) in results.items():
        first = [get_percentile(samples, 50) for samples in first_latencies]
        rest = [get_percentile(latencies, percent) for percent in (50, 67, 80, 99)]
        print(f"{option:16} first requests {first} ms, then p50/p67/p80/p99 {rest} ms")


run_server() if sys.argv[1] == "server" else run_clients()
