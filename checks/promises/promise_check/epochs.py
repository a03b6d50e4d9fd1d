"""Checks of the changes of the committee. `Verifier` has verified the amendments themselves."""

from collections.abc import Iterator

from .faults import AMENDMENT_KINDS, REPLACED_OPERATOR_KIND
from .history import CLOCK_ERROR_MS, POSTS, History, Violation
from .records import Call


def check_amendments(history: History) -> Iterator[Violation]:
    """Each logged change began one epoch, in which the changed seat votes with its new key."""
    changes = [fault for fault in history.faults if fault.kind in AMENDMENT_KINDS]
    changes.sort(key=lambda fault: fault.start_ms)
    committees = history.verifier.committees[1:]
    if len(changes) != len(committees):
        yield Violation(f"{len(changes)} changes gave {len(committees)} amendments")
        return
    for change, committee in zip(changes, committees, strict=True):
        seats, epoch = list(committee.changed_seats), committee.epoch
        if len(seats) != 1 or (
            change.kind == REPLACED_OPERATOR_KIND and seats != change.validators
        ):
            yield Violation(f"epoch {epoch} changes the seats {seats} after {change}")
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
