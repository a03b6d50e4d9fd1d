"""Checks of the followers of `GET /v1/events`. Each stream starts before any app's first state."""

from collections import defaultdict
from collections.abc import Iterator
from urllib.parse import parse_qs

from .history import CLOCK_ERROR_MS, History, Violation
from .liveness import is_during_outage
from .records import ALL_APPS_STREAM, EVENT_LIMIT_MS, RETRYABLE_OUTCOMES, Call

# The client and the stream's name.
StreamKey = tuple[str, str]


def group_events(history: History) -> dict[tuple[StreamKey, str], list[Call]]:
    """Returns the events by stream and app, in the order of their arrival."""
    events = defaultdict(list)
    for event in sorted(history.get_calls("event"), key=lambda call: call.offset):
        events[(event.client, event.stream), event.app_id].append(event)
    return events


def group_connections(history: History) -> dict[StreamKey, list[Call]]:
    connections = defaultdict(list)
    for call in history.get_calls("follow"):
        connections[call.client, call.stream].append(call)
    return connections


def list_chosen_apps(connection: Call) -> set[str]:
    return {value.partition(":")[0] for value in parse_qs(connection.detail).get("app_id", [])}


def check_event_order(history: History) -> Iterator[Violation]:
    """An app's events are consecutive. Only a new connection to all apps may repeat some."""
    connections = group_connections(history)
    for (key, app_id), events in group_events(history).items():
        has_all_apps = key[1] == ALL_APPS_STREAM
        if not has_all_apps and app_id not in list_chosen_apps(connections[key][0]):
            yield Violation("the stream was not for this app", events[0])
        next_sequence, end_sequence, connection_ms = 0, 0, events[0].start_ms
        for event in events:
            if has_all_apps and event.start_ms != connection_ms:
                next_sequence = min(event.sequence, end_sequence)
            if event.sequence != next_sequence or event.size < 1:
                yield Violation(f"expected sequence {next_sequence}", event)
            next_sequence, connection_ms = event.sequence + event.size, event.start_ms
            end_sequence = max(end_sequence, next_sequence)


def check_expired_events(history: History) -> Iterator[Violation]:
    """An `expired` event stands only for states whose retention has ended."""
    for event in history.get_calls("event"):
        if event.outcome != "expired":
            continue
        for sequence in range(event.sequence, event.sequence + event.size):
            if call := history.state_calls.get((event.app_id, sequence)):
                expiry_ms = history.get_expiry_ms(call)
                if event.end_ms >= expiry_ms - CLOCK_ERROR_MS:
                    continue
                yield Violation(f"sequence {sequence} is retained until {expiry_ms}", event)
                break
            if event.app_id in history.honest_apps:
                yield Violation(f"sequence {sequence} was never written", event)
                break


def measure_event_delays(history: History) -> Iterator[tuple[Call, StreamKey, int]]:
    """Yields each write, each stream of its app, and the delay of its event.

    That counts from the acknowledgement, or from the end of an outage. An event that never came
    has the delay until the stream's end.
    """
    arrivals_ms: dict[tuple[StreamKey, str, int], int] = {}
    for (key, app_id), events in group_events(history).items():
        for event in events:
            for sequence in range(event.sequence, event.sequence + event.size):
                arrivals_ms.setdefault((key, app_id, sequence), event.end_ms)
    for key, connections in group_connections(history).items():
        app_ids = list_chosen_apps(connections[0])
        for write in history.writes:
            if key[1] == ALL_APPS_STREAM or write.app_id in app_ids:
                end_ms = connections[-1].end_ms
                arrival_ms = arrivals_ms.get((key, write.app_id, write.sequence), end_ms)
                start_ms = max(write.end_ms, history.get_outage_end_ms(write.end_ms, arrival_ms))
                yield write, key, arrival_ms - start_ms


def check_event_delivery(history: History) -> Iterator[Violation]:
    """Every acknowledged state reaches each follower in time, and no outage ends a stream."""
    for write, key, delay_ms in measure_event_delays(history):
        if delay_ms > EVENT_LIMIT_MS:
            yield Violation(f"the stream {key} had no event for {delay_ms} ms", write)
    restarts = history.get_calls("gateway_restart")
    for call in history.get_calls("follow"):
        if call.outcome == "connection_error":
            # The recorder notices a gateway's exit slightly after its requests do.
            is_excused = any(
                item.client == call.client and item.start_ms - 1000 <= call.end_ms <= item.end_ms
                for item in restarts
            )
        else:
            is_excused = call.outcome in RETRYABLE_OUTCOMES and is_during_outage(history, call)
        if call.outcome != "ok" and not is_excused:
            yield Violation("the stream was refused or ended", call)
