"""The rules for failed, damaged and rolled-back disks accept a correct record, and can fail."""

from dataclasses import replace

import pytest

from promise_check.faults import Fault
from promise_check.history import History
from promise_check.liveness import check_early_readiness, check_readiness
from promise_check.records import RECOVERY_LIMIT_MS, Call
from promise_check.safety import check_abstentions

from .builders import (
    NETWORK,
    RETENTION_MS,
    START_MS,
    Check,
    build_calls,
    build_fault,
    build_readiness_gap,
)

# Validators 0 to 2 have signed it.
WRITE = build_calls()["write_0"]
BIT_FLIP = build_fault("bit_flip", [1], START_MS, START_MS)
ROLLBACK = build_fault("rollback", [1], START_MS - 1000, START_MS - 1000)
ABSTENTION_END_MS = ROLLBACK[0].end_ms + NETWORK.abstention_ms


def build_status(time_ms: int, letters: str) -> list[Call]:
    return [Call("status", start_ms=time_ms, end_ms=time_ms, detail=letters)]


def build_sync_fault(kind: str, index: int) -> list[Fault]:
    return build_fault(kind, [index], START_MS - 1000, START_MS + 1000)


# The last field is a part of the one expected message, or empty for none.
CASES: list[tuple[Check, list[Call], list[Fault], str]] = [
    (check_abstentions, [WRITE], build_sync_fault("hung_disk", 1), "signed by"),
    (check_abstentions, [WRITE], build_sync_fault("io_error", 1), "signed by"),
    (check_abstentions, [WRITE], build_sync_fault("hung_disk", 3), ""),
    (check_abstentions, [WRITE], build_sync_fault("narrow_link", 1), ""),
    (check_abstentions, [replace(WRITE, end_ms=ABSTENTION_END_MS)], ROLLBACK, ""),
    (check_abstentions, [WRITE], ROLLBACK, "signed by"),
    (check_early_readiness, build_status(START_MS, "RcRR"), ROLLBACK, ""),
    (check_early_readiness, build_status(START_MS, "RrRR"), ROLLBACK, "too early"),
    (check_early_readiness, build_status(ABSTENTION_END_MS - 251, "RRRR"), ROLLBACK, "too early"),
    (check_early_readiness, build_status(ABSTENTION_END_MS, "RRRR"), ROLLBACK, ""),
    (check_readiness, build_readiness_gap(START_MS + RETENTION_MS, 5000), BIT_FLIP, ""),
    (check_readiness, build_readiness_gap(START_MS, RECOVERY_LIMIT_MS + 1), BIT_FLIP, "late"),
    (check_readiness, build_readiness_gap(START_MS - 5000, 1000), BIT_FLIP, "without a restart"),
    (check_readiness, build_readiness_gap(START_MS + 2 * RETENTION_MS, 1), BIT_FLIP, "without"),
    (
        check_readiness,
        build_readiness_gap(START_MS, 1),
        build_sync_fault("hung_disk", 1),
        "without",
    ),
]
VIOLATING_CASES = [case for case in CASES if case[-1]]


@pytest.mark.parametrize(("check", "calls", "faults", "expected"), CASES)
def test_disk_check(check: Check, calls: list[Call], faults: list[Fault], expected: str) -> None:
    messages = [violation.message for violation in check(History(NETWORK, calls, faults))]
    assert len(messages) == bool(expected)
    assert all(expected in message for message in messages)
