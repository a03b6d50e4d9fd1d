#!/usr/bin/env python3
"""Prints the stalls of a host, as lines of `start_s end_s kind`.

probe.py DIRECTORY SECONDS

`cpu`: a real-time thread woke late, so the hypervisor or the kernel held its core.
`disk`: a 4 KiB overwrite with fdatasync in DIRECTORY was slow.
"""

import os
import sys
import time

MIN_STALL_S = 0.008


def report_stalls(kind: str, end_s: float, interval_s: float, descriptor: int | None) -> None:
    while (start_s := time.time()) < end_s:
        if descriptor is not None:
            os.pwrite(descriptor, bytes(4096), 0)
            os.fdatasync(descriptor)
        time.sleep(interval_s)
        now_s = time.time()
        if now_s - start_s - interval_s >= MIN_STALL_S:
            os.write(1, f"{start_s:.4f} {now_s:.4f} {kind}\n".encode())


def main() -> None:
    directory, end_s = sys.argv[1], time.time() + float(sys.argv[2])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(50))
    for core in os.sched_getaffinity(0):
        if os.fork() == 0:
            os.sched_setaffinity(0, {core})
            report_stalls("cpu", end_s, 0.004, None)
            return
    report_stalls("disk", end_s, 0.01, os.open(f"{directory}/probe", os.O_CREAT | os.O_WRONLY))


main()
