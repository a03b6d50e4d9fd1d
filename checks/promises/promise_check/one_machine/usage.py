"""Samples the CPU and memory use, which shows whether the machine itself caused a delay."""

import json
import os
import shutil
import time
from pathlib import Path

from ..records import get_time_ms


def read_idle_seconds() -> float:
    """Returns the idle and I/O wait time of the cores that this process may use."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    tick_count = sum(int(row[4]) + int(row[5]) for row in rows if row[0] in names)
    return tick_count / os.sysconf("SC_CLK_TCK")


def record_usage(run_directory: Path) -> None:
    """Appends a line to `usage.jsonl` every second, until the process exits."""
    core_count = len(os.sched_getaffinity(0))
    disks = list(run_directory.glob("validators/*/disk"))
    with (run_directory / "usage.jsonl").open("w", buffering=1) as log:
        while True:
            start_seconds, start_idle_seconds = time.monotonic(), read_idle_seconds()
            time.sleep(1)
            idle_seconds = read_idle_seconds() - start_idle_seconds
            idle_cores = idle_seconds / (time.monotonic() - start_seconds)
            used_mib = [shutil.disk_usage(disk).used >> 20 for disk in disks]
            sample = {
                "time_ms": get_time_ms(),
                "busy_cores": round(core_count - idle_cores, 1),
                "total_disk_mib": sum(used_mib),
                "max_disk_mib": max(used_mib),
            }
            print(json.dumps(sample), file=log)
