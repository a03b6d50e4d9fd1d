"""The checks of hidden states, pipelines, takeovers and overload can each fail."""

from dataclasses import replace
from typing import Any

import pytest

from promise_check import app_faults, coverage, liveness
from promise_check.faults import Fault
from promise_check.history import History
from promise_check.records import Call

from .builders import APP_ID, NETWORK, START_MS, Check, build_calls, build_fault

CALLS = build_calls()
WRITES = [CALLS[f"write_{sequence}"] for sequence in range(3)]
OUTAGE = build_fault("partition", [0, 1], START_MS, START_MS + 90_000)
LIAR = build_fault("byzantine", [0], 0, 0)


def build_replay(delay_ms: int, outcome: str, *sequences: int) -> list[Call]:
    replay = Call("hidden_replay", app_id=APP_ID, start_ms=HIDDEN.end_ms + delay_ms)
    replay.end_ms = replay.start_ms + 1
    blocks = [replace(replay, operation="replay_block", sequence=item) for item in sequences]
    return [replace(replay, outcome=outcome), *blocks]


def build_failure(call: Call, outcome: str, **changes: Any) -> Call:
    return replace(call, outcome=outcome, artifact="", **changes)


def build_overload(state_count: int = 18, drain_ms: int = 0, latency_ms: int = 50) -> list[Call]:
    """Returns 10 s after the warm-up with a quota of 2 blocks a second, and one later write."""
    end_ms = START_MS + app_faults.GOODPUT_WARM_UP_MS + 10_000
    overload = Call("overload", app_id=APP_ID, size=2, start_ms=START_MS, end_ms=end_ms)
    state = replace(WRITES[0], operation="overload_state", end_ms=end_ms - 1)
    burst = replace(state, end_ms=START_MS + 1)
    scheduled_ms = end_ms + drain_ms
    write = replace(WRITES[1], scheduled_ms=scheduled_ms, end_ms=scheduled_ms + latency_ms)
    return [overload, burst, *[state] * state_count, write]


HIDDEN = replace(WRITES[1], operation="dishonest_post", detail="hidden-chain")
PUBLISHED = build_replay(55_000, "ok", 0, 1)
GAP = build_failure(WRITES[1], "sequence_gap", start_ms=START_MS - 10, end_ms=START_MS + 2000)
EARLIER_FAILURE = build_failure(WRITES[0], "connection_error", start_ms=START_MS - 10)
LOSS = Call("writer_kill", app_id=APP_ID, sequence=0, size=1, start_ms=START_MS - 1000)
REPLACEMENT = replace(WRITES[0], operation="replacement_post")
RESTORED = replace(WRITES[1], operation="restored_post", sequence=0)
REFUSED = [build_failure(REPLACEMENT, "unavailable"), RESTORED]
CONFLICT = build_failure(REPLACEMENT, "conflict")
LATE_WRITE = replace(WRITES[0], end_ms=OUTAGE[0].end_ms + 5001)
RECOVERY = replace(LOSS, operation="takeover", end_ms=LATE_WRITE.end_ms)
PENDING_HEAD = Call(
    "get_head", app_id=APP_ID, outcome="pending", start_ms=START_MS, end_ms=START_MS
)

Case = tuple[Check, list[Call], list[Fault]]
VIOLATING_CASES: list[Case] = [
    (app_faults.check_publication, [HIDDEN], []),
    (app_faults.check_publication, [HIDDEN, *build_replay(55_000, "unavailable", 0)], LIAR),
    (app_faults.check_publication, [HIDDEN, *build_replay(55_000, "unavailable", 1)], []),
    (app_faults.check_publication, [HIDDEN, *build_replay(60_000, "ok", 0, 1)], []),
    (app_faults.check_publication, [HIDDEN, *build_replay(1, "ok", 0), *PUBLISHED], OUTAGE),
    (app_faults.check_sequence_gaps, [*WRITES, GAP], []),
    (app_faults.check_sequence_gaps, [*WRITES, GAP, replace(EARLIER_FAILURE, sequence=2)], []),
    (
        app_faults.check_sequence_gaps,
        [*WRITES, EARLIER_FAILURE, replace(GAP, start_ms=WRITES[0].end_ms + 1)],
        [],
    ),
    (app_faults.check_takeovers, [LOSS, *REFUSED], []),
    (app_faults.check_takeovers, [replace(LOSS, size=4), *REFUSED], []),
    (app_faults.check_takeovers, [LOSS, REFUSED[0]], LIAR),
    (app_faults.check_takeovers, [LOSS, build_failure(RESTORED, "pending"), RESTORED], LIAR),
    (
        app_faults.check_takeovers,
        [LOSS, build_failure(REPLACEMENT, "sequence_blocked"), RESTORED],
        OUTAGE,
    ),
    (
        app_faults.check_takeovers,
        [LOSS, CONFLICT, build_failure(RESTORED, "conflict"), RESTORED],
        [],
    ),
    (app_faults.check_takeovers, [LOSS, CONFLICT, RESTORED], []),
    (app_faults.check_overload, build_overload(state_count=17), []),
    (app_faults.check_overload, build_overload(drain_ms=30_001), []),
    (app_faults.check_overload, build_overload(latency_ms=1001), []),
    (app_faults.check_overload, build_overload()[:-1], OUTAGE),
    (app_faults.check_overload, [Call("overload_blob", outcome="internal")], []),
    (app_faults.check_overload, [Call("overload_state", outcome="connection_error")], []),
    (liveness.check_read_availability, [*WRITES, LOSS, RECOVERY, PENDING_HEAD], []),
    (
        liveness.check_read_availability,
        [*WRITES, LOSS, RECOVERY, replace(PENDING_HEAD, outcome="unavailable")],
        LIAR,
    ),
    (
        liveness.check_read_availability,
        [*WRITES, replace(LOSS, size=3), RECOVERY, PENDING_HEAD],
        LIAR,
    ),
    (
        liveness.check_read_availability,
        [*WRITES, LOSS, RECOVERY, replace(PENDING_HEAD, end_ms=RECOVERY.end_ms + 2001)],
        LIAR,
    ),
    (app_faults.check_takeovers, [replace(LOSS, size=3), *REFUSED], LIAR),
    (liveness.check_retrieval, [replace(WRITES[0], operation="overload_state")], []),
    (liveness.check_resumption, [LATE_WRITE, replace(RECOVERY, end_ms=START_MS)], OUTAGE),
    (app_faults.check_takeovers, [LOSS, *REFUSED], LIAR),
    (liveness.check_read_availability, [*WRITES, LOSS, RECOVERY, PENDING_HEAD], LIAR),
]
PERMITTED_CASES: list[Case] = [
    (app_faults.check_publication, [HIDDEN, *build_replay(1, "unavailable"), *PUBLISHED], []),
    (app_faults.check_publication, [HIDDEN], OUTAGE),
    (app_faults.check_publication, [replace(HIDDEN, detail="rival-header")], []),
    (app_faults.check_sequence_gaps, [*WRITES, GAP, EARLIER_FAILURE], []),
    (app_faults.check_takeovers, [LOSS, REPLACEMENT], []),
    (
        app_faults.check_takeovers,
        [LOSS, CONFLICT, replace(RESTORED, start_ms=START_MS + 1, end_ms=START_MS + 10_000)],
        [],
    ),
    (app_faults.check_overload, build_overload(drain_ms=30_000, latency_ms=1000), []),
    (app_faults.check_overload, [Call("overload_blob", outcome="overloaded")], []),
    (liveness.check_resumption, [LATE_WRITE, RECOVERY], OUTAGE),
]


@pytest.mark.parametrize(("check", "calls", "faults"), VIOLATING_CASES)
def test_reports_violation(check: Check, calls: list[Call], faults: list[Fault]) -> None:
    assert list(check(History(NETWORK, calls, faults)))


@pytest.mark.parametrize(("check", "calls", "faults"), PERMITTED_CASES)
def test_accepts_record(check: Check, calls: list[Call], faults: list[Fault]) -> None:
    assert list(check(History(NETWORK, calls, faults))) == []


@pytest.mark.parametrize(
    ("blob_sequence", "blob_lead_ms", "wait_ms", "violation_count"),
    [(0, 0, 2000, 0), (0, 251, 2000, 1), (0, 0, 1999, 1), (2, 0, 2000, 1)],
)
def test_a_gap_is_true_while_an_earlier_blob_uploads(
    blob_sequence: int, blob_lead_ms: int, wait_ms: int, violation_count: int
) -> None:
    end_ms = GAP.end_ms - blob_lead_ms
    blob = Call("post_blob", app_id=APP_ID, sequence=blob_sequence, end_ms=end_ms)
    history = History(NETWORK, [blob, replace(GAP, start_ms=GAP.end_ms - wait_ms)], [])
    assert len(list(app_faults.check_sequence_gaps(history))) == violation_count


@pytest.mark.parametrize(
    ("lost_post", "replacement", "expected_counts"),
    [
        (EARLIER_FAILURE, REPLACEMENT, [1, 0, 0]),
        (EARLIER_FAILURE, CONFLICT, [0, 1, 0]),
        (WRITES[0], CONFLICT, [0, 0, 1]),
        (WRITES[1], CONFLICT, [0, 0, 0]),
    ],
)
def test_counts_each_kind_of_failover(
    lost_post: Call, replacement: Call, expected_counts: list[int]
) -> None:
    history = History(NETWORK, [replace(lost_post, operation="lost_post"), replacement], [])
    assert list(coverage.count_failovers(history).values()) == expected_counts
