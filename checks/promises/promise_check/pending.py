"""Decides which states may be pending, and so which results an audit may have."""

import json

from .history import History
from .records import RIVAL_BEHAVIORS, Call, get_publication_limit_ms

# A client waits 30 s for a pending state, less its last pause, in which it does not poll.
MIN_AUDIT_WAIT_MS = 29_000


def may_be_pending(history: History, app_id: str, time_ms: int, sequence: int | None) -> bool:
    """Returns whether a state may be pending at `time_ms`. Only an audit reports its `sequence`."""
    limit_ms = get_publication_limit_ms(history.retention_ms)
    if has_signed_rivals(history, app_id) and not sequence:
        return True
    for attack in history.attacks.get(app_id, []):
        start_ms = max(attack.end_ms, history.get_outage_end_ms(attack.start_ms, time_ms))
        if time_ms <= start_ms + limit_ms:
            return True
    return False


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
