"""Every check passes a correct record, and fails one that breaks its promise."""

import json
from dataclasses import replace

import pytest

from promise_check import coverage, holders, liveness, safety
from promise_check.check import CHECKS
from promise_check.faults import Fault
from promise_check.history import History
from promise_check.pending import MIN_AUDIT_WAIT_MS
from promise_check.records import PUBLICATION_LIMIT_MS, RECOVERY_LIMIT_MS, Call

from . import (
    test_app_faults,
    test_disk_faults,
    test_epochs,
    test_events,
    test_range_proofs,
    test_writer_changes,
)
from .builders import (
    APP_ID,
    AUDIT_SUMMARY,
    NETWORK,
    RETENTION_MS,
    START_MS,
    Check,
    build_calls,
    build_fault,
    build_subject,
)
from .builders import sign_subject as sign

CALLS = build_calls()
WRITE, READ = CALLS["write_2"], CALLS["read_2"]
SUBJECT = build_subject(2)
FAILED_READ = replace(READ, artifact="", content_hash="")
FAILED_WRITE = replace(WRITE, artifact="", outcome="outcome_unknown")
EXPIRY_MS = WRITE.start_ms + RETENTION_MS


def replace_field(offset: int) -> str:
    return sign(SUBJECT[:offset] + b"\xff" * 32 + SUBJECT[offset + 32 :], WRITE.start_ms)


def count_violations(check: Check, changes: dict[str, Call], faults: list[Fault]) -> int:
    return len(list(check(History(NETWORK, (CALLS | changes).values(), faults))))


def build_replay(outcome: str, end_ms: int, *sequences: int) -> dict[str, Call]:
    """Returns a replay of all three states that exported `sequences`."""
    replay = Call("replay", app_id=APP_ID, sequence=2, end_ms=end_ms)
    blocks = {
        str(item): replace(replay, operation="replay_block", sequence=item) for item in sequences
    }
    return blocks | {"replay": replace(replay, outcome=outcome)}


def build_audit(
    operation: str,
    *pending_apps: str,
    behavior: str = "equivocation",
    sequence: int = 0,
    start_ms: int = START_MS,
    outcome: str = "",
    **changes: object,
) -> dict[str, Call]:
    """Returns an audit, and an attack by `DISHONEST_APP_ID` that ends at time 0."""
    states = [{"app_id": app_id, "sequence": sequence} for app_id in pending_apps]
    field, expected_outcome = "pending_states", "unavailable"
    if behavior == "equivocation":
        field, expected_outcome = "contested_states", "invalid_encoding"
        states = [state | {"has_equivocation": True} for state in states]
    detail = json.dumps(AUDIT_SUMMARY | {field: states} | changes)
    outcome = outcome or expected_outcome
    return {
        "audit": Call(operation, start_ms=start_ms, outcome=outcome, detail=detail),
        "attack": Call(f"dishonest_app:{behavior}", app_id=DISHONEST_APP_ID),
    }


DISHONEST_APP_ID = "08" * 32
OUTAGE = build_fault("partition", [0, 1], WRITE.start_ms - 1000, WRITE.start_ms + 20_000)
WRONG_SIGNATURE = WRITE.artifact[:-96] + CALLS["write_1"].artifact[-96:]
HEAD = Call("get_head", app_id=APP_ID, start_ms=READ.start_ms, end_ms=READ.end_ms)
STALE_HEAD = replace(HEAD, start_ms=WRITE.end_ms + 1, artifact=CALLS["write_1"].artifact)
FIRST_EXPIRY_MS = START_MS + RETENTION_MS
LATE_READ = replace(FAILED_READ, outcome="unavailable", end_ms=EXPIRY_MS + 1)
STATUS = CALLS["status"]
UNREADY = replace(STATUS, end_ms=STATUS.end_ms + 1000, detail="rRRR")
BACKLOG = Call("backlog", detail="-RRR")
LATE_BACKLOG = Call("backlog", start_ms=EXPIRY_MS, end_ms=EXPIRY_MS, detail="RRRR")
INVALID_REQUEST = Call("invalid_request", detail='{"accepted_by": [1]}')
UNREACHABLE = replace(STATUS, start_ms=STATUS.end_ms, end_ms=STATUS.end_ms + 10_001, detail="-RRR")
SHORT_AUDIT = replace(CALLS["audit"], detail=json.dumps(AUDIT_SUMMARY | {"min_holder_count": 3}))
LAST_AUDIT_MS = PUBLICATION_LIMIT_MS - MIN_AUDIT_WAIT_MS
DISHONEST_HEAD = replace(HEAD, app_id=DISHONEST_APP_ID, outcome="unavailable")
PENDING_HEAD = replace(DISHONEST_HEAD, detail="error: head of app: pending: a locked header")
FULL_DISK = replace(STATUS, operation="full_disk", validator_index=0, detail="")
FREED_MS = FULL_DISK.start_ms - liveness.FULL_DISK_LIMIT_MS
REPEATED_AUDIT = replace(CALLS["audit"], start_ms=STATUS.end_ms + 1, end_ms=STATUS.end_ms + 1)
# Validator 0 is first seen `ready` 300 s after this fault, and 100 s after the lost machine.
EARLY_PAUSE = build_fault("pause", [0], 0, START_MS - 200_000)
LAST_LIMIT_MS = EARLY_PAUSE[0].end_ms + RECOVERY_LIMIT_MS
LOST_MACHINE = build_fault("lost_machine", [0], 0, START_MS)
LATE_BYZANTINE = build_fault("byzantine", [0, 1], EXPIRY_MS, EXPIRY_MS)

# A check, the calls that replace or extend the correct record, and the fault log.
Case = tuple[Check, dict[str, Call], list[Fault]]
VIOLATING_CASES: list[Case] = [
    (safety.check_certificates, {"new": replace(WRITE, artifact=sign(SUBJECT, 1, 0b11))}, []),
    (safety.check_certificates, {"new": replace(WRITE, artifact=WRONG_SIGNATURE)}, []),
    (safety.check_subjects, {"write_2": replace(WRITE, artifact=replace_field(105))}, []),
    (safety.check_subjects, {"new": replace(READ, sequence=1)}, []),
    (safety.check_blob_ids, {"write_2": replace(WRITE, artifact=replace_field(73))}, []),
    (safety.check_one_result, {"read_2": replace(READ, content_hash="00")}, []),
    (safety.check_one_result, {"new": replace(FAILED_READ, outcome="invalid_encoding")}, []),
    (safety.check_proofs, {"new": Call("get_proof", artifact=READ.artifact[:78] + "0100")}, []),
    (safety.check_proofs, {"new": Call("get_proof", artifact=READ.artifact[:78] + "0200")}, []),
    (safety.check_one_state, {"new": replace(READ, artifact=replace_field(105))}, []),
    (
        safety.check_one_state,
        {"write_2": replace(WRITE, artifact=replace_field(41)), "read_2": FAILED_READ},
        [],
    ),
    (safety.check_retries, {"new": replace(WRITE, operation="conflicting_post")}, []),
    (safety.check_retries, {"new": Call("repeated_post", outcome="conflict")}, []),
    (safety.check_retries, {"new": replace(FAILED_WRITE, outcome="sequence_blocked")}, []),
    (safety.check_denials, {"new": replace(FAILED_READ, outcome="not_found")}, OUTAGE),
    (safety.check_denials, {"new": replace(FAILED_READ, outcome="expired")}, []),
    (
        safety.check_denials,
        {"new": replace(FAILED_READ, outcome="not_found", end_ms=EXPIRY_MS + 1)},
        [],
    ),
    (safety.check_heads, {"new": replace(HEAD, artifact=CALLS["write_0"].artifact)}, []),
    (safety.check_heads, {"new": replace(HEAD, outcome="not_found")}, []),
    (safety.check_heads, {"new": STALE_HEAD}, OUTAGE),
    (
        safety.check_heads,
        {"new": replace(STALE_HEAD, client="other", start_ms=WRITE.end_ms + 251)},
        [],
    ),
    (safety.check_abstentions, {}, build_fault("wiped_disk", [0], START_MS, START_MS)),
    (safety.check_abstentions, {}, build_fault("clock_skew", [0], START_MS, READ.end_ms)),
    (safety.check_invalid_requests, {"new": INVALID_REQUEST}, []),
    (liveness.check_progress, {"write_2": replace(WRITE, end_ms=WRITE.start_ms + 10_001)}, []),
    (liveness.check_progress, {"write_2": FAILED_WRITE}, OUTAGE),
    (liveness.check_progress, {"new": replace(FAILED_WRITE, operation="gap_post")}, []),
    (liveness.check_progress, {"new": FAILED_WRITE}, [replace(OUTAGE[0], validators=[0])]),
    (liveness.check_progress, {"new": Call("gateway_restart", outcome="exit_101")}, []),
    (
        liveness.check_resumption,
        {"write_2": replace(WRITE, end_ms=OUTAGE[0].end_ms + 5001)},
        OUTAGE,
    ),
    (liveness.check_retrieval, {"read_2": replace(FAILED_READ, outcome="unavailable")}, []),
    (liveness.check_retrieval, {}, OUTAGE),
    (liveness.check_read_availability, {"new": replace(FAILED_READ, outcome="unavailable")}, []),
    (liveness.check_read_availability, {"new": LATE_READ}, []),
    (liveness.check_read_availability, {"new": replace(FAILED_READ, outcome="overloaded")}, []),
    (
        liveness.check_read_availability,
        {"new": replace(LATE_READ, operation="get_blob", outcome="overloaded")},
        [],
    ),
    (liveness.check_read_availability, {"new": replace(LATE_READ, operation="get_state")}, []),
    (liveness.check_replays, {"new": Call("replay", app_id=APP_ID, outcome="not_found")}, []),
    (liveness.check_replays, build_replay("invalid_encoding", READ.end_ms, 0, 1, 2), []),
    (liveness.check_replays, build_replay("ok", READ.end_ms), []),
    (liveness.check_replays, build_replay("ok", FIRST_EXPIRY_MS, 1, 2), []),
    (liveness.check_replays, build_replay("expired", READ.end_ms, 1, 2), []),
    (liveness.check_replays, build_replay("expired", READ.end_ms, 0, 1, 2), []),
    (liveness.check_replays, build_replay("expired", FIRST_EXPIRY_MS, 2), []),
    (liveness.check_read_availability, {"new": replace(HEAD, outcome="pending")}, []),
    (liveness.check_read_availability, build_audit("availability"), []),
    (liveness.check_read_availability, build_audit("availability", DISHONEST_APP_ID, APP_ID), []),
    (
        liveness.check_read_availability,
        build_audit("availability", DISHONEST_APP_ID, unavailable_count=1),
        [],
    ),
    (
        liveness.check_read_availability,
        build_audit("availability", DISHONEST_APP_ID, is_listing_complete=False),
        [],
    ),
    *(
        (liveness.check_read_availability, calls, [])
        for calls in (
            build_audit("availability", "09" * 32),
            build_audit("availability", DISHONEST_APP_ID, outcome="unavailable"),
            build_audit(
                "availability",
                outcome="unavailable",
                pending_states=[{"app_id": DISHONEST_APP_ID, "sequence": 0}],
            ),
            build_audit("availability", DISHONEST_APP_ID, sequence=1),
            build_audit(
                "availability",
                DISHONEST_APP_ID,
                behavior="hidden-chain",
                start_ms=LAST_AUDIT_MS + 1,
            ),
            build_audit("availability", DISHONEST_APP_ID, outcome="ok"),
            build_audit("availability", outcome="ok", unavailable_count=1),
            build_audit("availability", outcome="ok", blob_count=0),
            build_audit("availability", outcome="exit_1"),
            build_audit("availability", outcome="ok") | {"new": DISHONEST_HEAD},
            build_audit("availability", outcome="ok", behavior="broken-chain")
            | {"new": PENDING_HEAD},
        )
    ),
    (liveness.check_recovery, build_audit("final_availability", APP_ID), []),
    (
        liveness.check_recovery,
        build_audit("final_availability", DISHONEST_APP_ID, min_holder_count=3),
        [],
    ),
    (holders.check_holders, {"new": Call("get_fragment", blob_id=SUBJECT[73:105].hex())}, []),
    (
        holders.check_sampled_holders,
        {
            "new": Call(
                "sample_fragment",
                blob_id=SUBJECT[73:105].hex(),
                validator_index=0,
                start_ms=STATUS.end_ms,
            )
        },
        [],
    ),
    (coverage.check_coverage, {}, []),
    (liveness.check_readiness, {"new": UNREADY}, build_fault("pause", [0], 0, UNREADY.end_ms)),
    (liveness.check_recovery, {"status": replace(STATUS, detail="RRrR")}, []),
    (liveness.check_recovery, {"new": BACKLOG}, []),
    (liveness.check_recovery, {"new": BACKLOG, "last": LATE_BACKLOG}, OUTAGE),
    (liveness.check_recovery, {}, build_fault("wiped_disk", [0], 0, 0)),
    (liveness.check_recovery, {"audit": SHORT_AUDIT}, []),
    (liveness.check_disk_space, {"new": FULL_DISK}, build_fault("wiped_disk", [0], 0, EXPIRY_MS)),
    (liveness.check_disk_space, {"new": FULL_DISK}, build_fault("full_disk", [1], 0, EXPIRY_MS)),
    (liveness.check_disk_space, {"new": FULL_DISK}, build_fault("full_disk", [0], 0, FREED_MS - 1)),
    (holders.check_holders, {"new": replace(WRITE, operation="dishonest_post")}, []),
    (liveness.check_uptime, {"new": UNREACHABLE}, []),
    (liveness.check_uptime, {"new": UNREACHABLE}, LOST_MACHINE),
    # A validator is held to every promise until it becomes Byzantine.
    (safety.check_invalid_requests, {"new": INVALID_REQUEST}, LATE_BYZANTINE),
    (liveness.check_readiness, {"new": UNREADY}, LATE_BYZANTINE),
    (liveness.check_recovery, {}, EARLY_PAUSE + LATE_BYZANTINE),
    # A lost machine excuses no earlier lateness, no other validator, and not its own recovery.
    (
        liveness.check_recovery,
        {},
        EARLY_PAUSE + build_fault("lost_machine", [0], LAST_LIMIT_MS + 1, LAST_LIMIT_MS + 2),
    ),
    (liveness.check_recovery, {}, EARLY_PAUSE + build_fault("lost_machine", [1], 0, START_MS)),
    (liveness.check_recovery, {}, EARLY_PAUSE + build_fault("replaced_machine", [0], 0, START_MS)),
    (liveness.check_recovery, {}, build_fault("lost_machine", [0], 0, EARLY_PAUSE[0].end_ms)),
    (liveness.check_recovery, {"audit": SHORT_AUDIT}, LOST_MACHINE),
    (liveness.check_recovery, {"audit": SHORT_AUDIT, "new": REPEATED_AUDIT}, []),
    (safety.check_abstentions, {}, LOST_MACHINE),
]
PERMITTED_CASES: list[Case] = [
    *((check, {}, []) for check in CHECKS if check is not coverage.check_coverage),
    (safety.check_heads, {"new": replace(STALE_HEAD, start_ms=WRITE.end_ms)}, []),
    (safety.check_heads, {"new": replace(STALE_HEAD, client="other")}, []),
    (liveness.check_replays, build_replay("ok", READ.end_ms, 0, 1, 2), []),
    (liveness.check_replays, build_replay("expired", FIRST_EXPIRY_MS, 1, 2), []),
    (liveness.check_read_availability, build_audit("availability", DISHONEST_APP_ID), []),
    (
        liveness.check_read_availability,
        build_audit("availability", outcome="ok") | {"new": PENDING_HEAD},
        [],
    ),
    (
        liveness.check_read_availability,
        build_audit(
            "availability", DISHONEST_APP_ID, behavior="hidden-chain", start_ms=LAST_AUDIT_MS
        ),
        [],
    ),
    (liveness.check_recovery, build_audit("final_availability", DISHONEST_APP_ID), []),
    (safety.check_one_state, {"new": replace(READ, artifact=sign(SUBJECT, 1, 0b1111))}, []),
    (safety.check_denials, {"new": replace(FAILED_READ, outcome="expired", end_ms=EXPIRY_MS)}, []),
    (safety.check_abstentions, {}, build_fault("wiped_disk", [3], START_MS, START_MS)),
    (safety.check_invalid_requests, {"new": INVALID_REQUEST}, build_fault("byzantine", [1], 0, 0)),
    (safety.check_abstentions, {}, LOST_MACHINE + build_fault("byzantine", [0], 0, 0)),
    (liveness.check_recovery, {}, EARLY_PAUSE + LOST_MACHINE),
    (liveness.check_recovery, {"audit": SHORT_AUDIT, "new": REPEATED_AUDIT}, LOST_MACHINE),
    (liveness.check_uptime, {"new": UNREACHABLE}, build_fault("lost_machine", [0], 0, EXPIRY_MS)),
    (liveness.check_uptime, {"new": replace(UNREACHABLE, end_ms=UNREACHABLE.end_ms - 1)}, []),
    (liveness.check_disk_space, {"new": FULL_DISK}, build_fault("full_disk", [0], 0, FREED_MS)),
    (liveness.check_disk_space, {"new": FULL_DISK}, build_fault("byzantine", [0], 0, 0)),
    (liveness.check_progress, {"new": FAILED_WRITE}, OUTAGE),
    (liveness.check_progress, {"new": replace(FAILED_WRITE, operation="gap_post")}, OUTAGE),
    (liveness.check_readiness, {"new": UNREADY}, build_fault("crash", [0], 0, UNREADY.end_ms)),
    (
        liveness.check_recovery,
        {"new": BACKLOG, "last": replace(STATUS, operation="backlog")},
        OUTAGE,
    ),
    (liveness.check_read_availability, {"new": replace(LATE_READ, operation="get_blob")}, []),
    (
        liveness.check_resumption,
        {"write_2": replace(WRITE, end_ms=OUTAGE[0].end_ms + 5000)},
        OUTAGE,
    ),
]


@pytest.mark.parametrize(("check", "changes", "faults"), VIOLATING_CASES)
def test_reports_violation(check: Check, changes: dict[str, Call], faults: list[Fault]) -> None:
    assert count_violations(check, changes, faults) > 0


@pytest.mark.parametrize(("check", "changes", "faults"), PERMITTED_CASES)
def test_accepts_record(check: Check, changes: dict[str, Call], faults: list[Fault]) -> None:
    assert count_violations(check, changes, faults) == 0


def test_every_check_has_a_violating_case() -> None:
    checks = {case[0] for case in VIOLATING_CASES}
    for module in (
        test_app_faults,
        test_disk_faults,
        test_epochs,
        test_events,
        test_range_proofs,
        test_writer_changes,
    ):
        checks |= {case[0] for case in module.VIOLATING_CASES}
    assert checks == set(CHECKS)


def test_clients_on_one_clock_permit_no_stale_head() -> None:
    calls = [*CALLS.values(), replace(STALE_HEAD, client="other")]
    assert len(list(safety.check_heads(History(NETWORK, calls, [], clock_error_ms=0)))) == 1


@pytest.mark.parametrize(("write_duration_ms", "is_accepted"), [(500, True), (1000, False)])
def test_a_backlog_must_drain(write_duration_ms: int, is_accepted: bool) -> None:
    writes, end_ms = {}, OUTAGE[0].end_ms
    for index in range(100):
        scheduled_ms = WRITE.start_ms + 1000 * index
        end_ms = max(end_ms, scheduled_ms) + write_duration_ms
        writes[f"write_{index + 2}"] = replace(WRITE, scheduled_ms=scheduled_ms, end_ms=end_ms)
    assert (count_violations(liveness.check_progress, writes, OUTAGE) == 0) == is_accepted


@pytest.mark.parametrize(("age_ms", "violation_count"), [(59_000, 0), (61_000, 1)])
def test_a_slow_recovery_excuses_no_failure(age_ms: int, violation_count: int) -> None:
    faults = build_fault("wiped_disk", [0], 0, WRITE.start_ms - age_ms)
    faults += build_fault("pause", [1], 0, EXPIRY_MS)
    changes = {"new": FAILED_WRITE}
    assert count_violations(liveness.check_progress, changes, faults) == violation_count
