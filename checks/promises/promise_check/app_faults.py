"""Checks of apps that hide states, pipeline writes, lose their gateway or exceed their quota."""

import statistics
from collections import defaultdict
from collections.abc import Iterator

from .history import OVERLOAD_POSTS, History, Violation
from .liveness import WRITE_LIMIT_MS
from .records import HIDDEN_STATE_BEHAVIORS, RETRYABLE_OUTCOMES, Call, get_publication_limit_ms

MIN_GOODPUT_FRACTION = 0.9
# The initial burst of 3 s would raise the measured goodput.
GOODPUT_WARM_UP_MS = 5_000
# The gateway's timeout, within which it answers every write that it has queued.
OVERLOAD_DRAIN_LIMIT_MS = 30_000
PROMPT_MEDIAN_LIMIT_MS = 1_000
# A write waits at least this long for a missing earlier sequence.
MIN_GAP_WAIT_MS = 2_000
# From the gateway's decision on a gap to the client's receipt of it.
GAP_DELIVERY_MS = 250


def check_publication(history: History) -> Iterator[Violation]:
    """A replay has a certificate for each state up to a hidden one, within the limit (S15)."""
    limit_ms = get_publication_limit_ms(history.retention_ms)
    posts = {
        call.app_id: call
        for call in history.get_calls("dishonest_post")
        if call.detail in HIDDEN_STATE_BEHAVIORS and history.get_certificate(call)
    }
    replays = defaultdict(list)
    for replay in history.get_calls("hidden_replay"):
        replays[replay.app_id].append(replay)
    for app_id, post in posts.items():
        sequences = set(range(history.certificates[post.artifact].sequence + 1))
        is_published = False
        for replay in replays[app_id]:
            missing_sequences = sequences - history.get_replayed_sequences(replay)
            if replay.outcome == "ok" and missing_sequences:
                yield Violation(f"the replay passed without {sorted(missing_sequences)}", replay)
            is_published |= not missing_sequences and replay.end_ms <= post.end_ms + limit_ms
        if not is_published and not history.has_outage(post.end_ms, post.end_ms + limit_ms):
            yield Violation(f"not published within {limit_ms} ms", post)


def check_sequence_gaps(history: History) -> Iterator[Violation]:
    """A pipelined write gets `sequence_gap` only if an earlier one is failing or has failed.

    In two calls, the gap is also true while an earlier state still waits for its blob's
    certificate, since the gateway has then received no request with that sequence.
    """
    blob_posts = defaultdict(list)
    for call in history.get_calls("post_blob"):
        blob_posts[call.app_id].append(call)
    failures = defaultdict(list)
    calls = history.get_calls("post_block", "post_state", "overload_state")
    for call in history.get_calls("post_blob") + calls:
        if call.outcome in RETRYABLE_OUTCOMES:
            failures[call.app_id].append(call)
    write_end_ms = {(call.app_id, call.sequence): call.end_ms for call in calls if call.artifact}
    for call in calls:
        if call.outcome != "sequence_gap" or any(
            blob.sequence < call.sequence
            and blob.start_ms <= call.end_ms <= blob.end_ms + GAP_DELIVERY_MS
            for blob in blob_posts[call.app_id]
            if call.end_ms - call.start_ms >= MIN_GAP_WAIT_MS
        ):
            continue
        if not any(
            failure.sequence < call.sequence
            and failure.start_ms <= call.end_ms
            and write_end_ms.get((call.app_id, failure.sequence), call.start_ms) >= call.start_ms
            for failure in failures[call.app_id]
        ):
            yield Violation("a gap although no earlier write had failed", call)


def check_takeovers(history: History) -> Iterator[Violation]:
    """An app continues from its key and grant, with other bytes too (S18)."""
    attempts = defaultdict(list)
    for call in history.get_calls("replacement_post", "restored_post"):
        attempts[call.app_id, call.sequence].append(call)
    for calls in attempts.values():
        calls.sort(key=lambda call: call.start_ms)
        start_ms = calls[0].start_ms
        for call in calls:
            if call.outcome in RETRYABLE_OUTCOMES:
                if not history.has_outage(call.start_ms, call.end_ms):
                    yield Violation("failed within the fault bound", call)
                start_ms = call.end_ms
            elif call.outcome not in ("ok", "conflict"):
                yield Violation("expected a certificate or a conflict", call)
        last = calls[-1]
        start_ms = max(start_ms, history.get_outage_end_ms(start_ms, last.end_ms))
        if not last.artifact or sum(call.outcome == "conflict" for call in calls) > 1:
            yield Violation("the chain is blocked, or conflicts with both of its blocks", last)
        elif last.end_ms - start_ms > WRITE_LIMIT_MS:
            yield Violation(f"certified after {last.end_ms - start_ms} ms", last)


def measure_goodput(history: History, overload: Call) -> float:
    """Returns the certified states a second."""
    start_ms = overload.start_ms + GOODPUT_WARM_UP_MS
    state_count = sum(
        call.app_id == overload.app_id and start_ms <= call.end_ms < overload.end_ms
        for call in history.get_calls("overload_state")
        if history.get_certificate(call)
    )
    return 1000 * state_count / (overload.end_ms - start_ms)


def check_overload(history: History) -> Iterator[Violation]:
    """An app above its quota gets its quota, only retryable errors, and then prompt writes."""
    for call in history.get_calls(*OVERLOAD_POSTS):
        is_documented = call.outcome in RETRYABLE_OUTCOMES - {"connection_error"}
        if not is_documented and call.outcome not in ("ok", "sequence_gap"):
            yield Violation("expected a certificate or a retryable error", call)
    for overload in history.get_calls("overload"):
        writes = [write for write in history.writes if write.app_id == overload.app_id]
        if not writes:
            yield Violation("no write was certified afterwards", overload)
            continue
        if history.has_outage(overload.start_ms, writes[-1].end_ms):
            continue
        if (goodput := measure_goodput(history, overload)) < MIN_GOODPUT_FRACTION * overload.size:
            yield Violation(f"{goodput:.1f} states a second, of {overload.size}", overload)
        if (drain_ms := writes[0].scheduled_ms - overload.end_ms) > OVERLOAD_DRAIN_LIMIT_MS:
            yield Violation(f"the backlog took {drain_ms} ms", overload)
        median_ms = statistics.median(write.end_ms - write.scheduled_ms for write in writes)
        if median_ms > PROMPT_MEDIAN_LIMIT_MS:
            yield Violation(f"later writes took {median_ms} ms at the median", overload)
