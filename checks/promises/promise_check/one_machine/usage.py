"""Samples the CPU and memory use, which shows whether the machine itself caused a delay."""

import json
import os
import shutil
import time
from pathlib import Path

from ..records import get_time_ms


def read_core_seconds() -> tuple[float, float]:
    """Returns the idle time of this process's cores, and the time that a hypervisor stole."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    idle_ticks = sum(int(row[4]) + int(row[5]) for row in rows if row[0] in names)
    steal_ticks = sum(int(row[8]) for row in rows if row[0] in names)
    ticks_per_second = os.sysconf("SC_CLK_TCK")
    return idle_ticks / ticks_per_second, steal_ticks / ticks_per_second


def record_usage(run_directory: Path) -> None:
    """Appends a line to `usage.jsonl` every second, until the process exits."""
    core_count = len(os.sched_getaffinity(0))
    disks = list(run_directory.glob("validators/*/disk"))
    with (run_directory / "usage.jsonl").open("w", buffering=1) as log:
        while True:
            start_seconds, start_core_seconds = time.monotonic(), read_core_seconds()
            time.sleep(1)
            idle_cores, steal_cores = (
                (end - start) / (time.monotonic() - start_seconds)
                for start, end in zip(start_core_seconds, read_core_seconds(), strict=True)
            )
            used_mib = [shutil.disk_usage(disk).used >> 20 for disk in disks]
            sample = {
                "time_ms": get_time_ms(),
                "busy_cores": round(core_count - idle_cores - steal_cores, 1),
                "steal_cores": round(steal_cores, 1),
                "total_disk_mib": sum(used_mib),
                "max_disk_mib": max(used_mib),
            }
            print(json.dumps(sample), file=log)
