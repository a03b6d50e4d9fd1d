"""Attributes CPU time to the roles of a run's processes, from their entries in /proc."""

import os
from collections.abc import Container
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

# The first of these arguments that a process has gives its role. Otherwise it has its parent's.
ROLES_BY_ARGUMENT = {
    "dishonest-app": "auditor",
    "--behavior": "byzantine_validators",
    "validator": "honest_validators",
    "gateway": "gateways",
    "--auditor": "auditor",
    "promise_check.record": "recorders",
}
ROOT_ROLE = "runner"
KERNEL_THREAD_FLAG = 0x00200000
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")


@dataclass(frozen=True)
class Process:
    """`cpu_seconds` includes the children that the process has waited for."""

    parent_pid: int
    arguments: list[str]
    cpu_seconds: float


def read_stat_fields(proc_directory: Path) -> dict[int, list[bytes]]:
    """Returns the fields of proc_pid_stat(5) after the name, so field 3 has index 0."""
    fields = {}
    for pid in filter(str.isdigit, os.listdir(proc_directory)):
        with suppress(FileNotFoundError, ProcessLookupError):
            stat = (proc_directory / pid / "stat").read_bytes()
            fields[int(pid)] = stat.rpartition(b")")[2].split()
    return fields


def get_cpu_seconds(fields: list[bytes]) -> float:
    return sum(map(int, fields[11:15])) / TICKS_PER_SECOND


def read_processes() -> dict[int, Process]:
    processes = {}
    for pid, fields in read_stat_fields(Path("/proc")).items():
        arguments = []
        with suppress(FileNotFoundError, ProcessLookupError):
            arguments = Path(f"/proc/{pid}/cmdline").read_text().replace("=", "\0").split("\0")
        processes[pid] = Process(int(fields[1]), arguments, get_cpu_seconds(fields))
    return processes


def read_kernel_threads(proc_directory: Path) -> dict[int, tuple[int, float]]:
    """Returns the core on which each kernel thread last ran, and its CPU seconds."""
    return {
        pid: (int(fields[36]), get_cpu_seconds(fields))
        for pid, fields in read_stat_fields(proc_directory).items()
        if int(fields[6]) & KERNEL_THREAD_FLAG
    }


def sum_kernel_seconds(
    earlier: dict[int, tuple[int, float]],
    later: dict[int, tuple[int, float]],
    cores: Container[int],
) -> float:
    return sum(
        seconds - earlier.get(pid, (core, 0))[1]
        for pid, (core, seconds) in later.items()
        if core in cores
    )


def find_role(processes: dict[int, Process], pid: int) -> str:
    while process := processes.get(pid):
        for argument, role in ROLES_BY_ARGUMENT.items():
            if argument in process.arguments:
                return role
        pid = process.parent_pid
    return ROOT_ROLE


def sum_role_seconds(earlier: dict[int, Process], later: dict[int, Process]) -> dict[str, float]:
    """Returns the CPU time between two snapshots. An exited process's last part is its parent's."""
    seconds = dict.fromkeys([*ROLES_BY_ARGUMENT.values(), ROOT_ROLE], 0.0)
    for pid, process in later.items():
        seconds[find_role(later, pid)] += process.cpu_seconds
    for pid, process in earlier.items():
        # The whole time of an exited process has moved to its nearest running ancestor.
        while pid in earlier and pid not in later:
            pid = earlier[pid].parent_pid
        seconds[find_role(later, pid)] -= process.cpu_seconds
    return seconds
