"""Counts what the record's workloads did, so that a check without input cannot pass."""

from collections import Counter
from collections.abc import Iterator

from .history import History, Violation
from .holders import find_required_samples
from .records import ABANDONING_BEHAVIORS, HIDDEN_STATE_BEHAVIORS


def count_failovers(history: History) -> dict[str, int]:
    """Classifies the blocks of killed writers by how far their writes had advanced."""
    is_acknowledged = {
        (call.app_id, call.sequence): bool(call.artifact) for call in history.get_calls("lost_post")
    }
    results = Counter(
        (is_acknowledged.get((call.app_id, call.sequence)), call.outcome)
        for call in history.get_calls("replacement_post")
    )
    return {
        "lost blocks that other bytes superseded": results[False, "ok"],
        "unacknowledged lost blocks that were finished": results[False, "conflict"],
        "acknowledged lost blocks": results[True, "conflict"],
    }


def count_outcomes(history: History) -> dict[str, int]:
    expected_outcomes = {
        "writes after a switchover": ("switchover_post", "ok"),
        "writes that the other gateway preempted": ("contested_post", "preempted"),
        "writes refused by their precondition": ("stale_post", "wrong_predecessor"),
        "synchronizations": ("synchronize", "ok"),
        "blocks refused by a revocation": ("revoked_post", "revoked"),
        "blobs refused by a revocation": ("revoked_blob", "revoked"),
        "grants after a revocation": ("grant", "ok"),
        "delegations": ("delegate", "ok"),
        "blocks refused for an ended key": ("ended_key_post", "key_replaced"),
        "large blocks": ("large_post", "ok"),
        "blocks of idle apps": ("idle_post", "ok"),
        "events": ("event", "ok"),
        "streams that their follower closed": ("follow", "ok"),
        "range proofs": ("get_range_proof", "ok"),
    }
    return {
        name: sum(call.outcome == outcome for call in history.get_calls(operation))
        for name, (operation, outcome) in expected_outcomes.items()
    }


def count_workloads(history: History) -> dict[str, int]:
    window_sizes = Counter((write.app_id, write.scheduled_ms) for write in history.writes)
    posts, kills = history.get_calls("dishonest_post"), history.get_calls("writer_kill")
    return {
        **{
            f"{behavior} uploads": sum(
                call.size for call in history.get_calls(f"dishonest_app:{behavior}")
            )
            for behavior in ABANDONING_BEHAVIORS
        },
        **{
            f"{behavior} certificates": sum(call.detail == behavior for call in posts)
            for behavior in sorted(HIDDEN_STATE_BEHAVIORS)
        },
        "pipelined writes": sum(size for size in window_sizes.values() if size > 1),
        "restarts of a killed writer": sum(call.detail == "restart" for call in kills),
        "failovers to a standby": sum(call.detail == "failover" for call in kills),
        **count_failovers(history),
        **count_outcomes(history),
        "heads": sum(bool(call.artifact) for call in history.get_calls("get_head")),
        "availability audits that exit with 0": sum(
            call.outcome == "ok" for call in history.get_calls("availability")
        ),
        "writes after an amendment": sum(
            history.certificates[write.artifact].epoch > 0 for write in history.writes
        ),
        "replayed blocks": len(history.get_calls("replay_block")),
        "writes refused by a quota": sum(
            call.outcome == "overloaded" for call in history.get_calls("overload_blob")
        ),
        "required fragments": sum(1 for _ in find_required_samples(history)),
    }


def check_coverage(history: History) -> Iterator[Violation]:
    """A report here is an error of the run, not of the product."""
    for name, count in count_workloads(history).items():
        if count == 0:
            yield Violation(f"the record has no {name}")
