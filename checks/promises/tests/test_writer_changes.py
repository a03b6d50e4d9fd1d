"""The checks of switchovers, revocations and delegations pass a correct record, and can fail."""

from dataclasses import replace
from typing import Any

import pytest

from promise_check import liveness, safety
from promise_check.history import History
from promise_check.records import ARRIVAL_MARGIN_MS, Call
from promise_check.writer_changes import (
    check_delegations,
    check_post_outcomes,
    check_preconditions,
    check_revocations,
    check_synchronization,
)

from .builders import APP_ID, NETWORK, START_MS, Check, build_calls, build_fault

CALLS = build_calls()
READS = [CALLS[f"read_{sequence}"] for sequence in range(3)]
FIRST, SECOND, THIRD = (
    replace(
        CALLS[f"write_{sequence}"],
        operation="switchover_post",
        previous_state_root=READS[sequence - 1].state_root if sequence else "",
    )
    for sequence in range(3)
)
OTHER_ROOT = "ff" * 32


def build_failure(post: Call, operation: str, outcome: str, **changes: Any) -> Call:
    return replace(post, operation=operation, outcome=outcome, artifact="", **changes)


def build_call(operation: str, start_ms: int, **fields: Any) -> Call:
    return Call(operation, app_id=APP_ID, start_ms=start_ms, end_ms=start_ms + 10, **fields)


def list_messages(check: Check, calls: list[Call], has_outage: bool = False) -> list[str]:
    faults = build_fault("partition", [0, 1], 0, START_MS + 90_000) if has_outage else []
    return [violation.message for violation in check(History(NETWORK, calls, faults))]


# The third block is certified although its request was preempted.
PREEMPTED = build_failure(THIRD, "contested_post", "preempted", end_ms=THIRD.start_ms + 2000)
UNACKNOWLEDGED = [FIRST, SECOND, PREEMPTED, *READS]
STALE = build_failure(
    THIRD, "stale_post", "wrong_predecessor", state_root=OTHER_ROOT, previous_state_root=OTHER_ROOT
)
RIVAL = build_failure(THIRD, "contested_post", "conflict", state_root=OTHER_ROOT)
WAITING = replace(RIVAL, outcome="overloaded", end_ms=RIVAL.scheduled_ms + 30_000)
SLOW_PREEMPTED = build_failure(FIRST, "switchover_post", "preempted", start_ms=FIRST.end_ms - 1000)
REVOKE = build_call("revoke", SECOND.end_ms)
GRANT = build_call("grant", THIRD.end_ms + 1)
REFUSED = build_failure(THIRD, "revoked_post", "revoked", state_root=OTHER_ROOT)
DELEGATION = build_call("delegate", THIRD.start_ms - 100)
HANDOVER = replace(THIRD, operation="handover_post")
ENDED = build_failure(THIRD, "ended_key_post", "key_replaced")

# Each has the expected part of its only message.
VIOLATING_CASES: list[tuple[Check, list[Call], str]] = [
    (check_post_outcomes, [replace(SLOW_PREEMPTED, start_ms=FIRST.end_ms - 999), FIRST], "one of"),
    (check_post_outcomes, [replace(SLOW_PREEMPTED, outcome="outcome_unknown"), FIRST], "one of"),
    (check_post_outcomes, [SLOW_PREEMPTED], "last attempt"),
    (check_post_outcomes, [SLOW_PREEMPTED, replace(SECOND, app_id=OTHER_ROOT)], "last attempt"),
    (check_post_outcomes, [replace(FIRST, operation="idle_rival_post")], "one of"),
    (
        check_post_outcomes,
        [build_failure(FIRST, "idle_post", "sequence_gap"), replace(FIRST, operation="idle_post")],
        "one of",
    ),
    (
        check_post_outcomes,
        [replace(FIRST, operation="large_post", end_ms=FIRST.start_ms + 10_001)],
        "after 10001 ms",
    ),
    (
        check_post_outcomes,
        [replace(SLOW_PREEMPTED, operation="synchronize"), build_call("synchronize", FIRST.end_ms)],
        "one of",
    ),
    (check_post_outcomes, [replace(FIRST, end_ms=FIRST.start_ms + 10_001)], "after 10001 ms"),
    (check_post_outcomes, [replace(WAITING, end_ms=WAITING.end_ms + 1)], "after 30001 ms"),
    (check_post_outcomes, [replace(WAITING, outcome="preempted")], "after 30000 ms"),
    (check_post_outcomes, [replace(THIRD, operation="stale_post")], "one of"),
    (check_post_outcomes, [replace(RIVAL, outcome="sequence_blocked")], "one of"),
    (check_post_outcomes, [replace(REFUSED, outcome="outcome_unknown")], "one of"),
    (
        check_post_outcomes,
        [
            build_failure(FIRST, "granted_post", "revoked"),
            replace(SECOND, operation="granted_post"),
        ],
        "one of",
    ),
    (check_post_outcomes, [replace(REVOKE, outcome="unavailable"), REVOKE], "one of"),
    (check_preconditions, [FIRST, replace(SECOND, previous_state_root=OTHER_ROOT)], "certified"),
    (
        check_preconditions,
        [FIRST, SECOND, replace(PREEMPTED, previous_state_root=OTHER_ROOT), *READS],
        "certified after",
    ),
    (
        check_preconditions,
        [FIRST, SECOND, replace(STALE, previous_state_root=SECOND.state_root)],
        "previous state root",
    ),
    (check_preconditions, [FIRST, SECOND, RIVAL], "no other block"),
    (check_preconditions, [THIRD, replace(RIVAL, state_root=THIRD.state_root)], "no other block"),
    (check_preconditions, [THIRD, replace(PREEMPTED, outcome="sequence_gap")], "not retryable"),
    (check_preconditions, [FIRST, SECOND, *READS], "no request"),
    (check_preconditions, [PREEMPTED, replace(READS[2], content_hash="00")], "no request"),
    (
        check_synchronization,
        [FIRST, SECOND, build_call("synchronize", SECOND.end_ms, sequence=1)],
        "acknowledged",
    ),
    (
        check_synchronization,
        [FIRST, SECOND, build_call("synchronize", SECOND.end_ms, sequence=3)],
        "not been posted",
    ),
    (
        check_synchronization,
        [FIRST, SECOND, THIRD, build_call("contested_synchronize", SECOND.end_ms, sequence=3)],
        "not been posted",
    ),
    (
        check_synchronization,
        [
            *UNACKNOWLEDGED,
            build_call("synchronize", THIRD.start_ms + ARRIVAL_MARGIN_MS, sequence=2),
        ],
        "earlier request",
    ),
    (check_revocations, [REVOKE, replace(THIRD, operation="revoked_post"), GRANT], "succeeded"),
    (check_revocations, [REVOKE, replace(THIRD, operation="revoked_blob")], "succeeded"),
    (check_revocations, [REVOKE, replace(THIRD, operation="interrupted_post")], "succeeded"),
    (
        check_revocations,
        [REVOKE, replace(REFUSED, state_root=THIRD.state_root), GRANT, READS[2]],
        "certified, although",
    ),
    (check_delegations, [DELEGATION, HANDOVER], "succeeded"),
    (check_delegations, [ENDED, READS[2]], "its key had ended"),
    (check_delegations, [replace(THIRD, operation="ended_key_post")], "its key had ended"),
    (check_post_outcomes, [replace(ENDED, outcome="conflict")], "one of"),
    (
        check_post_outcomes,
        [replace(ENDED, operation="delegated_post"), replace(THIRD, operation="delegated_post")],
        "one of",
    ),
    (check_post_outcomes, [replace(DELEGATION, outcome="unavailable"), DELEGATION], "one of"),
    (liveness.check_retrieval, [replace(FIRST, operation="delegated_post")], "never read back"),
    (liveness.check_retrieval, [FIRST], "never read back"),
    (liveness.check_retrieval, [replace(FIRST, operation="granted_post")], "never read back"),
    (safety.check_one_result, [FIRST, replace(READS[0], content_hash="00")], "verdicts"),
]
PERMITTED_CASES: list[list[Call]] = [
    [FIRST, SECOND, STALE, THIRD, RIVAL, WAITING, *READS],
    [SLOW_PREEMPTED, replace(FIRST, end_ms=FIRST.start_ms + 10_000)],
    [FIRST, SECOND, THIRD, build_call("synchronize", SECOND.end_ms, sequence=2)],
    [*UNACKNOWLEDGED, build_call("synchronize", PREEMPTED.end_ms, sequence=3)],
    # The request may have been in transit.
    [*UNACKNOWLEDGED, build_call("synchronize", THIRD.start_ms + 499, sequence=2)],
    [FIRST, SECOND, REVOKE, REFUSED, GRANT, replace(THIRD, operation="granted_post")],
    [replace(THIRD, operation="interrupted_post"), build_call("revoke", THIRD.start_ms)],
    [DELEGATION, ENDED, replace(ENDED, operation="handover_post")],
    [replace(DELEGATION, end_ms=THIRD.end_ms), HANDOVER],
    # The gateway has the next key by then.
    [DELEGATION, build_call("inherit", THIRD.start_ms - 50), HANDOVER],
]


@pytest.mark.parametrize(("check", "calls", "expected_text"), VIOLATING_CASES)
def test_reports_violation(check: Check, calls: list[Call], expected_text: str) -> None:
    (message,) = list_messages(check, calls)
    assert expected_text in message


@pytest.mark.parametrize("calls", PERMITTED_CASES)
def test_accepts_record(calls: list[Call]) -> None:
    for check in (
        check_post_outcomes,
        check_preconditions,
        check_synchronization,
        check_revocations,
        check_delegations,
    ):
        assert list_messages(check, calls) == []


@pytest.mark.parametrize(
    ("outcome", "violation_count"), [("outcome_unknown", 0), ("connection_error", 1), ("ok", 1)]
)
def test_an_outage_excuses_only_retryable_errors(outcome: str, violation_count: int) -> None:
    calls = [replace(REFUSED, outcome=outcome)]
    assert len(list_messages(check_post_outcomes, calls, has_outage=True)) == violation_count
