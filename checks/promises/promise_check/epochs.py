"""Checks of the changes of the committee. `Verifier` has verified the amendments themselves."""

from collections.abc import Iterator
from dataclasses import replace

from .faults import AMENDMENT_KINDS, REPLACED_ADMIN_KIND, REPLACED_OPERATOR_KIND, Fault
from .history import CLOCK_ERROR_MS, POSTS, History, Violation
from .records import Call

# The validators refuse the grant of an app that they never knew, and report others as revoked.
REFUSAL_MESSAGES = ("invalid_grant", "revoked")


def list_changes(history: History) -> list[Fault]:
    """Returns one fault for each amendment. The log may have an entry for each replaced seat."""
    changes: list[Fault] = []
    for fault in sorted(history.faults, key=lambda fault: fault.start_ms):
        if (
            changes
            and fault.kind == changes[-1].kind == REPLACED_OPERATOR_KIND
            and fault.start_ms == changes[-1].start_ms
        ):
            seats = sorted(changes[-1].validators + fault.validators)
            changes[-1] = replace(changes[-1], validators=seats)
        elif fault.kind in AMENDMENT_KINDS:
            changes.append(fault)
    return changes


def check_amendments(history: History) -> Iterator[Violation]:
    """Each logged change began one epoch, in which each changed seat votes with its new key."""
    changes = list_changes(history)
    committees = history.verifier.committees[1:]
    if len(changes) != len(committees):
        yield Violation(f"{len(changes)} changes gave {len(committees)} amendments")
        return
    for change, committee in zip(changes, committees, strict=True):
        seats, epoch = list(committee.changed_seats), committee.epoch
        is_rotation = change.kind == "rotated_key"
        if len(seats) != 1 if is_rotation else seats != change.validators:
            yield Violation(f"epoch {epoch} changes the seats {seats} after {change}")
        if committee.has_new_admin != (change.kind == REPLACED_ADMIN_KIND):
            yield Violation(f"epoch {epoch} has the wrong admin key after {change}")
        previous_retention_ms = history.verifier.committees[epoch - 1].retention_ms
        if committee.retention_ms != (change.retention_seconds * 1000 or previous_retention_ms):
            yield Violation(f"epoch {epoch} retains {committee.retention_ms} ms after {change}")
        signers = 0
        for certificate, call in history.certificate_calls.items():
            if certificate.epoch >= epoch:
                signers |= certificate.signers
            if certificate.epoch == epoch and call.end_ms < change.start_ms - CLOCK_ERROR_MS:
                yield Violation(f"epoch {epoch} has a certificate before {change}", call)
        for seat in seats:
            if not signers >> seat & 1:
                yield Violation(f"seat {seat} signed nothing from epoch {epoch} on")


def check_epoch_order(history: History) -> Iterator[Violation]:
    """Once a client holds a certificate of an epoch, no new block gets one of an earlier epoch."""
    first_calls: dict[int, Call] = {}
    for certificate, call in history.certificate_calls.items():
        first_calls.setdefault(certificate.epoch, call)
    first_posts: dict[tuple[str, int], Call] = {}
    for post in history.get_calls(*POSTS, "lost_post", "replacement_post"):
        key = post.app_id, post.sequence
        if key not in first_posts or post.start_ms < first_posts[key].start_ms:
            first_posts[key] = post
    for write in history.writes:
        epoch = history.certificates[write.artifact].epoch
        first_post = first_posts[write.app_id, write.sequence]
        for later_epoch, call in first_calls.items():
            if later_epoch > epoch and history.is_earlier(call, first_post):
                message = f"certified in epoch {epoch}, and {later_epoch} began by {call.end_ms}"
                yield Violation(message, write)
                break


def check_admin_change(history: History) -> Iterator[Violation]:
    """The former admin revokes nothing, its grants end unless kept, and the new admin revokes."""
    for call in history.get_calls("former_admin_revoke"):
        if call.outcome == "ok":
            yield Violation("the former admin key revoked an app", call)
    for call in history.get_calls("dropped_grant_post"):
        if call.outcome == "ok" or not any(text in call.detail for text in REFUSAL_MESSAGES):
            yield Violation("expected the refusal of a grant that was not kept", call)
    for change in history.faults:
        if change.kind != REPLACED_ADMIN_KIND:
            continue
        for operation in "former_admin_revoke", "dropped_grant_post", "revoke":
            if not any(call.start_ms > change.start_ms for call in history.get_calls(operation)):
                yield Violation(f"the record has no {operation} after {change}")
