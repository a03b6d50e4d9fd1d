"""The checker excuses delays beyond the fault bound, so only planned outages may exceed it."""

from dataclasses import replace

import pytest

from promise_check.faults import DISK_LOSS_KINDS
from promise_check.one_machine.schedule import (
    PARTS,
    VALIDATOR_COUNTS,
    Step,
    join_parts,
    scale_schedule,
)
from promise_check.one_machine.topology import VALIDATORS

# A validator that lost its disk abstains for the vote window and the clock allowances.
ABSTENTION_SECONDS = 45
SCHEDULE = join_parts(list(PARTS), warm_up_seconds=5)


def is_step_active(step: Step, seconds: int) -> bool:
    duration_seconds = step.duration_seconds
    if step.kind == "byzantine":
        duration_seconds = SCHEDULE.duration_seconds
    elif step.kind in DISK_LOSS_KINDS:
        duration_seconds += ABSTENTION_SECONDS
    return step.start_seconds <= seconds < step.start_seconds + duration_seconds


@pytest.mark.parametrize("validator_count", VALIDATOR_COUNTS)
def test_only_the_four_outages_exceed_the_fault_bound(validator_count: int) -> None:
    fault_bound = (validator_count - 1) // 3
    schedule = scale_schedule(SCHEDULE, validator_count)
    steps = [step for step in schedule.steps if len(step.hosts) <= fault_bound]
    assert len(SCHEDULE.steps) - len(steps) == 4
    faulty_counts = [
        len({host for step in steps if is_step_active(step, seconds) for host in step.hosts})
        for seconds in range(SCHEDULE.duration_seconds)
    ]
    assert max(faulty_counts) == fault_bound


def test_scaling_to_100_validators_changes_no_step() -> None:
    expected_steps = [replace(step, hosts=list(step.hosts)) for step in SCHEDULE.steps]
    assert scale_schedule(SCHEDULE, 100) == replace(SCHEDULE, steps=expected_steps)


def test_a_single_part_starts_after_the_warm_up() -> None:
    schedule = join_parts([3], warm_up_seconds=120)
    crash = next(step for step in schedule.steps if step.hosts == VALIDATORS)
    assert (crash.start_seconds, schedule.large_blob_seconds) == (285, [425])
    assert (schedule.duration_seconds, SCHEDULE.duration_seconds) == (735, 640 + 1830)


def test_a_run_outlasts_the_recovery_limit_of_its_last_disk_loss() -> None:
    durations = [join_parts([part], warm_up_seconds=5).duration_seconds for part in PARTS]
    assert durations == [5 + 550 + 240 - 30, 5 + 395 + 240 - 30, 5 + 628 + 240 - 30, 620]


@pytest.mark.parametrize("validator_count", VALIDATOR_COUNTS)
def test_part_0_replaces_every_seat_once(validator_count: int) -> None:
    steps = scale_schedule(PARTS[0], validator_count).steps
    seats = [seat for step in steps if step.kind == "replaced_operator" for seat in step.hosts]
    assert seats == list(range(validator_count))
