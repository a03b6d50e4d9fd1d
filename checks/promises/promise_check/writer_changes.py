"""Checks of switchovers between running gateways, of revocations, and of delegations.

Each block of these apps has its own state root, so a certified root identifies its requests.
"""

from collections import defaultdict
from collections.abc import Iterator

from .faults import UNBOUNDED_MS
from .history import BLOB_READS, SWITCHOVER_POSTS, UNIQUE_POSTS, History, Violation
from .liveness import WRITE_LIMIT_MS
from .records import ARRIVAL_MARGIN_MS, RETRYABLE_OUTCOMES, SYNCHRONIZATION_DELAY_MS, Call

SYNCHRONIZATIONS = ("synchronize", "contested_synchronize")
# With at most f faulty validators. A gateway gives 429 instead of a gap after a preempted write.
EXPECTED_OUTCOMES = {
    "switchover_post": {"ok"},
    "stale_post": {"wrong_predecessor"},
    "contested_post": {
        *("ok", "conflict", "wrong_predecessor"),
        *("preempted", "sequence_gap", "overloaded"),
    },
    "synchronize": {"ok"},
    "contested_synchronize": {"ok", "preempted"},
    "granted_post": {"ok"},
    "interrupted_post": {"ok", "revoked"},
    "revoked_post": {"revoked"},
    "revoked_blob": {"revoked"},
    "revoke": {"ok"},
    "grant": {"ok"},
    "delegated_post": {"ok"},
    "handover_post": {"ok", "key_replaced"},
    "ended_key_post": {"key_replaced"},
    "delegate": {"ok"},
    "inherit": {"ok"},
    "large_post": {"ok"},
    "idle_post": {"ok"},
    "idle_rival_post": {"conflict", "expired"},
}
# docs/gateway.md lets a takeover from before a request's arrival preempt it from this age on.
EARLIER_TAKEOVER_AGE_MS = 1_000
# A block may wait this long for the retry of a preempted earlier one.
GATEWAY_TIMEOUT_MS = 30_000
# The operations that their app repeats until they succeed.
RETRIED_OPERATIONS = (
    "switchover_post",
    "synchronize",
    *("granted_post", "revoke", "grant"),
    *("delegated_post", "delegate", "inherit"),
    *("large_post", "idle_post"),
)


def is_certified(history: History, post: Call) -> bool:
    return bool(post.state_root) and (
        history.find_state_root(post.app_id, post.sequence) == post.state_root
    )


def check_post_outcomes(history: History) -> Iterator[Violation]:
    """Each call has a documented outcome in time, and a retried one succeeds in the end."""
    for operation, outcomes in EXPECTED_OUTCOMES.items():
        calls = history.get_calls(operation)
        for call in calls:
            is_excused = call.outcome in RETRYABLE_OUTCOMES - {"connection_error"}
            is_excused &= history.has_outage(call.start_ms, call.end_ms)
            if call.outcome == "preempted" and operation in (*SWITCHOVER_POSTS, "synchronize"):
                delay_ms = SYNCHRONIZATION_DELAY_MS if operation == "synchronize" else 0
                is_excused |= call.end_ms - call.start_ms - delay_ms >= EARLIER_TAKEOVER_AGE_MS
            if call.outcome not in outcomes and not is_excused:
                yield Violation(f"expected one of {sorted(outcomes)}", call)
            elif call.scheduled_ms and call.outcome in outcomes:
                outage_end_ms = history.get_outage_end_ms(call.scheduled_ms, call.end_ms)
                latency_ms = call.end_ms - max(call.scheduled_ms, outage_end_ms)
                is_waiting = call.outcome == "overloaded"
                if latency_ms > (GATEWAY_TIMEOUT_MS if is_waiting else WRITE_LIMIT_MS):
                    yield Violation(f"answered after {latency_ms} ms", call)
        for call in {call.app_id: call for call in calls}.values():
            if operation in RETRIED_OPERATIONS and call.outcome != "ok":
                yield Violation("the last attempt failed", call)


def check_preconditions(history: History) -> Iterator[Violation]:
    """A state is a posted block that follows its `previous_state_root`, and refusals are true."""
    posts = history.get_calls(*UNIQUE_POSTS)
    for post in posts:
        previous_root = history.find_state_root(post.app_id, post.sequence - 1)
        is_predecessor_wrong = previous_root not in ("", post.previous_state_root)
        if is_certified(history, post) and post.previous_state_root and is_predecessor_wrong:
            yield Violation(f"certified after the state root {previous_root}", post)
        elif post.outcome == "wrong_predecessor" and not is_predecessor_wrong:
            yield Violation(f"the previous state root is {previous_root!r}", post)
        elif post.outcome == "conflict" and (
            history.find_state_root(post.app_id, post.sequence) in ("", post.state_root)
        ):
            yield Violation("no other block has the sequence", post)
        elif post.outcome == "sequence_gap" and is_certified(history, post):
            yield Violation("certified after an error that is not retryable", post)
    app_ids = {post.app_id for post in posts}
    content_hashes = {(post.sequence, post.state_root): post.content_hash for post in posts}
    for read in history.get_calls(*BLOB_READS):
        state = history.get_certificate(read)
        if not (state and state.is_state and state.app_id in app_ids and read.outcome == "ok"):
            continue
        if content_hashes.get((state.sequence, state.state_root)) != read.content_hash:
            yield Violation("no request had this block, sequence and state root", read)


def check_synchronization(history: History) -> Iterator[Violation]:
    """`next_sequence` is the chain's length, and no earlier request takes a later sequence."""
    posts_by_root = defaultdict(list)
    for post in history.get_calls(*SWITCHOVER_POSTS):
        if is_certified(history, post):
            posts_by_root[post.state_root].append(post)
    for call in history.get_calls(*SYNCHRONIZATIONS):
        if call.outcome != "ok":
            continue
        last_posts = posts_by_root.get(history.find_state_root(call.app_id, call.sequence - 1), [])
        if call.sequence and not any(post.start_ms <= call.end_ms for post in last_posts):
            yield Violation("the state before `next_sequence` had not been posted", call)
        for posts in posts_by_root.values():
            if posts[0].app_id != call.app_id or posts[0].sequence < call.sequence:
                continue
            if any(post.artifact and post.end_ms <= call.start_ms for post in posts):
                yield Violation(f"sequence {posts[0].sequence} had been acknowledged", call)
            elif all(
                min(post.end_ms, post.start_ms + ARRIVAL_MARGIN_MS) <= call.start_ms
                for post in posts
            ):
                yield Violation(f"an earlier request took sequence {posts[0].sequence}", call)


def check_revocations(history: History) -> Iterator[Violation]:
    """No write that starts after a revocation succeeds, or is certified after the next grant."""
    revocation_ends_ms = [
        call.end_ms for call in history.get_calls("revoke") if call.outcome == "ok"
    ]
    grant_starts_ms = [call.start_ms for call in history.get_calls("grant")]
    for post in history.get_calls("interrupted_post", "revoked_post", "revoked_blob"):
        revoked_ms = max((item for item in revocation_ends_ms if item <= post.start_ms), default=0)
        if not revoked_ms or any(revoked_ms <= item <= post.end_ms for item in grant_starts_ms):
            continue
        if post.artifact:
            yield Violation(f"succeeded after the revocation at {revoked_ms}", post)
        elif post.operation == "revoked_post" and is_certified(history, post):
            yield Violation(
                f"certified, although posted after the revocation at {revoked_ms}", post
            )


def check_delegations(history: History) -> Iterator[Violation]:
    """No write of a key succeeds after the next delegation, or gets a state after `synchronize`."""
    for post in history.get_calls("ended_key_post"):
        if post.artifact or is_certified(history, post):
            yield Violation("certified, although its key had ended", post)
    installations_ms = [call.end_ms for call in history.get_calls("inherit")]
    for delegation in history.get_calls("delegate"):
        later_times_ms = (time_ms for time_ms in installations_ms if time_ms >= delegation.end_ms)
        end_ms = min(later_times_ms, default=UNBOUNDED_MS)
        for post in history.get_calls("handover_post"):
            is_key_ended = delegation.outcome == "ok" and delegation.end_ms < post.start_ms < end_ms
            if is_key_ended and post.artifact:
                yield Violation(f"succeeded after the delegation at {delegation.end_ms}", post)
