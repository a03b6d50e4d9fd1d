"""Decides which states may be pending, and so which results an audit may have."""

import json

from .faults import Interval
from .history import History
from .records import RIVAL_BEHAVIORS, Call, get_publication_limit_ms

# A client waits 30 s for a pending state, less its last pause, in which it does not poll.
MIN_AUDIT_WAIT_MS = 29_000
# A client's last poll is at most this long before it gives up.
POLL_DELAY_MS = 2_000
# A gateway may not yet have reconnected to a validator that came back this recently.
RECONNECTION_MS = 5_000


def is_replacement_promised(history: History, loss: Call, end_ms: int) -> bool:
    """With c faulty validators, an unretrievable header on over f - c needs its own bytes.

    Validators that lost their disks count as holders too, and `loss.size` bounds the others.
    A header that k of them can serve is completed, so it waits for nothing either.
    """
    network = history.network
    faulty_count = history.count_faulty_validators(loss.start_ms, end_ms)
    holder_count = loss.size + history.count_disk_losses(loss.start_ms, end_ms)
    unreliable = history.find_faulty_validators(loss.start_ms - RECONNECTION_MS, end_ms)
    data_count = network.validator_count - 2 * network.fault_bound
    return (
        faulty_count == 0
        or holder_count <= network.fault_bound - faulty_count
        or loss.size - len(unreliable) >= data_count
    )


def may_be_pending(history: History, app_id: str, time_ms: int, sequence: int | None) -> bool:
    """Returns whether a state may be pending at `time_ms`. Only an audit reports its `sequence`."""
    limit_ms = get_publication_limit_ms(history.retention_ms)
    if has_signed_rivals(history, app_id) and not sequence:
        return True
    for attack in history.attacks.get(app_id, []):
        start_ms = max(attack.end_ms, history.get_outage_end_ms(attack.start_ms, time_ms))
        if time_ms <= start_ms + limit_ms:
            return True
    pairs = zip(*map(history.get_calls, ("directory_loss", "directory_recovery")), strict=False)
    return any(
        loss.app_id == app_id
        and Interval(loss.start_ms, recovery.end_ms).overlaps_range(
            time_ms - POLL_DELAY_MS, time_ms
        )
        and not is_replacement_promised(history, loss, time_ms)
        for loss, recovery in pairs
    )


def is_audit_correct(history: History, audit: Call) -> bool:
    """The audit found every blob, lists only permitted states, and has their exit code."""
    if not audit.detail.startswith("{"):
        return False
    summary = json.loads(audit.detail)
    pending_states, contested_states = summary["pending_states"], summary["contested_states"]
    accused_apps = {state["app_id"] for state in contested_states if state["has_equivocation"]}
    if pending_states:
        expected_outcome = "unavailable"
    elif contested_states:
        expected_outcome = "invalid_encoding" if accused_apps else "exit_6"
    else:
        expected_outcome = "ok"
    time_ms = audit.start_ms + MIN_AUDIT_WAIT_MS
    return (
        audit.outcome == expected_outcome
        and summary["is_listing_complete"]
        and summary["blob_count"] > 0
        and summary["unavailable_count"] == 0
        and all(has_signed_rivals(history, app_id) for app_id in accused_apps)
        and not any(has_signed_rivals(history, state["app_id"]) for state in pending_states)
        and all(
            may_be_pending(history, state["app_id"], time_ms, state["sequence"])
            for state in pending_states + contested_states
        )
    )


def has_signed_rivals(history: History, app_id: str) -> bool:
    attacks = history.attacks.get(app_id, [])
    return any(call.operation.removeprefix("dishonest_app:") in RIVAL_BEHAVIORS for call in attacks)
