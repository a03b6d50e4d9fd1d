"""The checks of event streams pass a correct record, and each rule can fail."""

from dataclasses import replace

import pytest

from promise_check.events import check_event_delivery, check_event_order, check_expired_events
from promise_check.faults import Fault
from promise_check.follower import parse_messages
from promise_check.history import History
from promise_check.records import ALL_APPS_STREAM, EVENT_LIMIT_MS, Call
from promise_check.safety import check_subjects

from .builders import APP_ID, NETWORK, RETENTION_MS, START_MS, Check, build_calls, build_fault

WRITES = [build_calls()[f"write_{sequence}"] for sequence in range(3)]
END_MS = START_MS + 60_000
CHOSEN = Call("follow", stream="chosen", end_ms=END_MS, detail=f"app_id={APP_ID}:0")
ALL = Call("follow", stream=ALL_APPS_STREAM, end_ms=END_MS, detail="since=0")


def build_stream(follow: Call, *connections: list[int]) -> list[Call]:
    """Each of `connections` lists the sequences of its events."""
    events = [
        replace(WRITES[sequence], operation="event", stream=follow.stream, size=1, start_ms=index)
        for index, sequences in enumerate(connections)
        for sequence in sequences
    ]
    return [follow, *(replace(event, offset=index) for index, event in enumerate(events))]


def build_expiry(count: int, end_ms: int) -> Call:
    return Call("event", "", "chosen", APP_ID, 0, size=count, end_ms=end_ms, outcome="expired")


COMPLETE = build_stream(CHOSEN, [0, 1], [2])
LATE = [*COMPLETE[:3], replace(COMPLETE[3], end_ms=WRITES[2].end_ms + EVENT_LIMIT_MS + 1)]
OUTAGE = build_fault("crash", [0, 1], WRITES[2].end_ms, WRITES[2].end_ms + 1)
LONG_OUTAGE = build_fault("crash", [0, 1], 0, END_MS)
ENDED = replace(CHOSEN, outcome="connection_error")
REFUSED = replace(CHOSEN, outcome="unavailable")
RESTART = Call("gateway_restart", start_ms=END_MS, end_ms=END_MS + 2000)
SECOND_EXPIRY_MS = WRITES[1].start_ms + RETENTION_MS


# The last field is a part of the one expected message, or empty for none.
CASES: list[tuple[Check, list[Call], list[Fault], str]] = [
    (check_event_order, COMPLETE, [], ""),
    (check_event_order, build_stream(CHOSEN, [1, 2]), [], "expected sequence 0"),
    (check_event_order, build_stream(CHOSEN, [0, 2]), [], "expected sequence 1"),
    (check_event_order, build_stream(CHOSEN, [0], [2]), [], "expected sequence 1"),
    (check_event_order, build_stream(CHOSEN, [0, 1], [1, 2]), [], "expected sequence 2"),
    (check_event_order, build_stream(replace(CHOSEN, detail=""), [0]), [], "not for this app"),
    (check_event_order, build_stream(ALL, [0, 1], [0], [2]), [], ""),
    (check_event_order, build_stream(ALL, [0], [2]), [], "expected sequence 1"),
    (check_event_order, build_stream(ALL, [0, 1, 1]), [], "expected sequence 2"),
    (check_event_order, build_stream(ALL, [0, 1], [0, 2]), [], "expected sequence 1"),
    (check_event_order, [CHOSEN, build_expiry(2, 0), COMPLETE[3]], [], ""),
    (check_event_order, [CHOSEN, build_expiry(1, 0), COMPLETE[3]], [], "expected sequence 1"),
    (check_expired_events, [build_expiry(2, SECOND_EXPIRY_MS)], [], ""),
    (check_expired_events, [build_expiry(3, SECOND_EXPIRY_MS)], [], "2 is retained"),
    (check_expired_events, [build_expiry(4, 2 * SECOND_EXPIRY_MS)], [], "3 was never written"),
    (check_event_delivery, COMPLETE, [], ""),
    (check_event_delivery, COMPLETE[:3], [], "no event"),
    (check_event_delivery, build_stream(ALL, [0, 1]), [], "no event"),
    (check_event_delivery, LATE, [], "no event"),
    (check_event_delivery, LATE, OUTAGE, ""),
    (check_event_delivery, [*COMPLETE, ENDED], LONG_OUTAGE, "refused or ended"),
    (check_event_delivery, [*COMPLETE, ENDED, RESTART], [], ""),
    (check_event_delivery, [*COMPLETE, REFUSED], [], "refused or ended"),
    (check_event_delivery, [*COMPLETE, REFUSED], LONG_OUTAGE, ""),
    (check_subjects, [replace(COMPLETE[1], state_root="ff" * 32)], [], "requested ffff"),
]
VIOLATING_CASES = [case for case in CASES if case[-1]]


@pytest.mark.parametrize(("check", "calls", "faults", "expected"), CASES)
def test_event_check(check: Check, calls: list[Call], faults: list[Fault], expected: str) -> None:
    history = History(NETWORK, WRITES + calls, faults)
    messages = [violation.message for violation in check(history)]
    assert len(messages) == bool(expected)
    assert all(expected in message for message in messages)


def test_an_incomplete_message_is_not_parsed() -> None:
    lines = [b"data: {}\n", b"id: 1.2\n", b"\n", b"data: {}\n", b"id: 2"]
    assert list(parse_messages(iter(lines))) == [{"data": "{}", "id": "1.2"}]
