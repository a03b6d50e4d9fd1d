"""Samples the CPU and memory use, which shows whether the machine itself caused a delay."""

import hashlib
import json
import os
import shutil
import time
from collections import Counter
from pathlib import Path

from ..records import get_time_ms
from .processes import (
    TICKS_PER_SECOND,
    read_kernel_threads,
    read_processes,
    sum_kernel_seconds,
    sum_role_seconds,
)

CORE_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
BUSY_STATES = ("user", "nice", "system", "irq", "softirq")
BENCHMARK_INPUT = bytes(2**20)


def read_core_ticks(cores: set[int]) -> Counter[str]:
    """Returns the time that `cores` have spent in each of `CORE_STATES`."""
    names = {f"cpu{core}" for core in cores}
    ticks: Counter[str] = Counter()
    for name, *values in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name in names:
            ticks.update(dict(zip(CORE_STATES, map(int, values), strict=False)))
    return ticks


def measure_hash_time_us() -> int:
    """Fixed work takes more CPU time on a shared or throttled core, with no steal time."""
    start_ns = time.thread_time_ns()
    hashlib.blake2b(BENCHMARK_INPUT)
    return (time.thread_time_ns() - start_ns) // 1000


class Snapshot:
    def __init__(self, host_proc: Path) -> None:
        self._cores = os.sched_getaffinity(0)
        self._seconds = time.monotonic()
        self._ticks = read_core_ticks(self._cores)
        self._processes = read_processes()
        self._kernel_threads = read_kernel_threads(host_proc)

    def compute_core_usage(self, earlier: "Snapshot") -> dict[str, float]:
        """Returns mean numbers of cores since `earlier`. RUNNING.md lists the fields."""
        elapsed_seconds = self._seconds - earlier._seconds
        states = {
            state: (self._ticks[state] - earlier._ticks[state]) / TICKS_PER_SECOND
            for state in CORE_STATES
        }
        # The wait of a waking core counts as both idle and steal, so neither can be subtracted.
        busy_seconds = sum(states[state] for state in BUSY_STATES)
        seconds = sum_role_seconds(earlier._processes, self._processes)
        seconds["kernel_threads"] = sum_kernel_seconds(
            earlier._kernel_threads, self._kernel_threads, self._cores
        )
        seconds["other"] = busy_seconds - sum(seconds.values())
        seconds |= {
            "busy": busy_seconds,
            "steal": states["steal"],
            "system": states["system"],
            "interrupt": states["irq"] + states["softirq"],
        }
        return {
            f"{name}_cores": round(value / elapsed_seconds, 2) for name, value in seconds.items()
        }


def record_usage(run_directory: Path, host_proc: Path) -> None:
    """Appends a line to `usage.jsonl` every second, until the process exits."""
    disks = list(run_directory.glob("validators/*/disk"))
    later = Snapshot(host_proc)
    with (run_directory / "usage.jsonl").open("w", buffering=1) as log:
        while True:
            time.sleep(1)
            earlier, later = later, Snapshot(host_proc)
            used_mib = [shutil.disk_usage(disk).used >> 20 for disk in disks]
            sample = {
                "time_ms": get_time_ms(),
                **later.compute_core_usage(earlier),
                "hash_time_us": measure_hash_time_us(),
                "total_disk_mib": sum(used_mib),
                "max_disk_mib": max(used_mib, default=0),
            }
            print(json.dumps(sample), file=log)
