"""The CPU time of a run's processes goes to their roles, once."""

import os

from promise_check.one_machine.processes import (
    Process,
    read_processes,
    sum_kernel_seconds,
    sum_role_seconds,
)

RECORDER = ["python", "-m", "promise_check.record"]
EARLIER = {
    1: Process(0, ["python", "-m", "promise_check.one_machine.run"], 1),
    2: Process(1, ["certda", "validator"], 100),
    3: Process(1, ["certda-testkit", "validator", "--behavior", "silent"], 50),
    4: Process(1, RECORDER, 10),
    5: Process(4, ["certda", "gateway"], 20),
    6: Process(1, [*RECORDER, "--auditor"], 30),
    7: Process(6, ["certda", "status"], 1),
    8: Process(6, ["certda-testkit", "dishonest-app", "--behavior", "hidden-blob"], 1),
}


def test_running_processes_count_for_their_roles() -> None:
    later = {
        pid: Process(process.parent_pid, process.arguments, process.cpu_seconds + pid)
        for pid, process in EARLIER.items()
    }
    assert sum_role_seconds(EARLIER, later) == {
        "runner": 1,
        "honest_validators": 2,
        "byzantine_validators": 3,
        "recorders": 4,
        "gateways": 5,
        "auditor": 6 + 7 + 8,
    }


def test_exited_processes_are_not_counted_again() -> None:
    later = {pid: process for pid, process in EARLIER.items() if pid not in (2, 7)}
    later[1] = Process(0, EARLIER[1].arguments, 1 + 100)
    later[6] = Process(1, EARLIER[6].arguments, 30 + 1 + 0.5)
    later[9] = Process(1, EARLIER[2].arguments, 0.25)
    seconds = {role: value for role, value in sum_role_seconds(EARLIER, later).items() if value}
    assert seconds == {"auditor": 0.5, "honest_validators": 0.25}


def test_kernel_threads_count_only_on_the_given_cores() -> None:
    earlier, later = {1: (0, 5.0), 2: (1, 5.0)}, {1: (0, 6.0), 2: (1, 7.0), 3: (1, 0.5)}
    assert sum_kernel_seconds(earlier, later, cores={1}) == 2.5


def test_reads_this_process() -> None:
    earlier_seconds = sum(os.times()[:4])
    process = read_processes()[os.getpid()]
    assert process.parent_pid == os.getppid()
    assert earlier_seconds - 0.001 <= process.cpu_seconds <= sum(os.times()[:4]) + 0.001
