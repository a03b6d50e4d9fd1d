"""The checks of amendments pass a correct record, and each rule can fail."""

import struct
from dataclasses import replace

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from py_arkworks_bls12381 import G1Point, G2Point, Scalar

from promise_check.amendments import POSSESSION_TAG
from promise_check.encoding import VOTE_TAG, encode_string, hash_value
from promise_check.epochs import check_admin_change, check_amendments, check_epoch_order
from promise_check.faults import Fault
from promise_check.history import History
from promise_check.liveness import check_readiness
from promise_check.records import Call
from promise_check.safety import check_abstentions, check_certificates, check_denials

from .builders import (
    NETWORK,
    RETENTION_MS,
    SECRET_KEYS,
    START_MS,
    VERIFIER,
    Check,
    build_calls,
    build_fault,
    build_readiness_gap,
    build_subject,
    sign_subject,
)

NEW_SECRET_KEYS = (*SECRET_KEYS[:3], 555555)


def sign_message(secret_key: int, message: bytes, tag: bytes) -> bytes:
    return (G1Point.hash_to_curve(message, tag) * Scalar(secret_key)).to_compressed_bytes()


def build_amendment(retention_ms: int = RETENTION_MS) -> bytes:
    """Gives seat 3 the last of `NEW_SECRET_KEYS`."""
    network_id, identity_key = VERIFIER.network_id, Ed25519PrivateKey.generate()
    vote_key = (G2Point() * Scalar(NEW_SECRET_KEYS[3])).to_compressed_bytes()
    keys = struct.pack("<H", 3) + identity_key.public_key().public_bytes_raw() + vote_key
    amendment = struct.pack("<H32sI", 1, network_id, 4)
    amendment += b"".join(encode_string(f"host:{port}") for port in range(1, 5))
    amendment += struct.pack("<I", 1) + keys
    amendment += sign_message(NEW_SECRET_KEYS[3], vote_key, POSSESSION_TAG)
    amendment += identity_key.sign(encode_string("certda/v1/new-validator") + network_id + keys)
    amendment += struct.pack("<BBQ", 0, 1, retention_ms)
    statement = struct.pack("<Q32sQ", 1, hash_value("certda/v1/amendment", amendment), 2)
    message = encode_string("certda/v1/commit") + network_id + bytes(8) + statement
    signature = sign_message(sum(SECRET_KEYS), message, VOTE_TAG)
    return amendment + statement + struct.pack("<HHB", 1, 0, 0b1111) + signature


def sign_write(
    write: Call, epoch: int, signers: int = 0b1110, keys: tuple[int, ...] = NEW_SECRET_KEYS
) -> Call:
    subject = build_subject(write.sequence)
    return replace(write, artifact=sign_subject(subject, write.start_ms, signers, epoch, keys))


AMENDED_NETWORK = replace(NETWORK, amendments=(build_amendment(),))
FIRST, OLD_SECOND, OLD_THIRD = (build_calls()[f"write_{sequence}"] for sequence in range(3))
SECOND, THIRD = sign_write(OLD_SECOND, 1), sign_write(OLD_THIRD, 1)
ROTATION = build_fault("rotated_key", [], START_MS + 1000, START_MS + 2000)
REPLACEMENT = build_fault("replaced_operator", [3], START_MS + 1000, START_MS + 2000)
INCREASE = [replace(ROTATION[0], retention_seconds=2 * RETENTION_MS // 1000)]
DECREASE = [replace(ROTATION[0], retention_seconds=RETENTION_MS // 2000)]
ADMIN_CHANGE = build_fault("replaced_admin", [], START_MS + 1000, START_MS + 2000)
REVOCATION = Call("revoke", start_ms=START_MS + 3000)
FORMER_REVOCATION = replace(REVOCATION, operation="former_admin_revoke", outcome="exit_1")
DROPPED_POST = replace(
    REVOCATION, operation="dropped_grant_post", outcome="exit_1", detail="invalid_grant"
)
EARLY_ATTEMPT = replace(OLD_THIRD, start_ms=SECOND.start_ms, artifact="", outcome="unavailable")


# The last field is a part of each expected message, separated by `|`.
CASES: list[tuple[Check, list[Call], list[Fault], str]] = [
    (check_certificates, [FIRST, SECOND, THIRD], ROTATION, ""),
    (check_certificates, [sign_write(THIRD, 1, keys=SECRET_KEYS)], [], "invalid signature"),
    (check_certificates, [sign_write(THIRD, 0)], [], "invalid signature"),
    (check_certificates, [sign_write(THIRD, 2)], [], "no amendment for epoch 2"),
    (check_amendments, [FIRST, SECOND], ROTATION, ""),
    (check_amendments, [FIRST, SECOND], REPLACEMENT, ""),
    (check_amendments, [FIRST, SECOND], [], "0 changes gave 1 amendments"),
    (check_amendments, [FIRST, SECOND], ROTATION * 2, "2 changes gave 1 amendments"),
    (check_amendments, [SECOND], [replace(REPLACEMENT[0], validators=[2])], "the seats [3]"),
    (check_amendments, [SECOND], [replace(ROTATION[0], start_ms=THIRD.end_ms)], "before"),
    (check_amendments, [sign_write(SECOND, 1, 0b0111)], ROTATION, "seat 3 signed nothing"),
    (check_amendments, [FIRST, SECOND], INCREASE, f"retains {RETENTION_MS} ms"),
    (check_amendments, [FIRST, SECOND], ADMIN_CHANGE, "changes the seats [3]|wrong admin key"),
    (check_amendments, [SECOND], [*REPLACEMENT, replace(REPLACEMENT[0], validators=[2])], "seats"),
    (check_admin_change, [FORMER_REVOCATION, DROPPED_POST, REVOCATION], ADMIN_CHANGE, ""),
    (check_admin_change, [replace(FORMER_REVOCATION, outcome="ok")], [], "former admin key"),
    (check_admin_change, [replace(DROPPED_POST, outcome="ok")], [], "not kept"),
    (check_admin_change, [replace(DROPPED_POST, detail="no response")], [], "not kept"),
    (check_admin_change, [FORMER_REVOCATION, DROPPED_POST], ADMIN_CHANGE, "no revoke"),
    (check_readiness, build_readiness_gap(START_MS + 2000, 5000), INCREASE, "without a restart"),
    (check_readiness, build_readiness_gap(START_MS + 2000, 5000), DECREASE, "without a restart"),
    (check_readiness, build_readiness_gap(START_MS, 5000), [], "without a restart"),
    (check_epoch_order, [FIRST, SECOND, THIRD], ROTATION, ""),
    (check_epoch_order, [FIRST, SECOND, OLD_THIRD], ROTATION, "certified in epoch 0"),
    (check_epoch_order, [FIRST, SECOND, EARLY_ATTEMPT, OLD_THIRD], ROTATION, ""),
    (check_abstentions, [SECOND], ROTATION, ""),
    (check_abstentions, [SECOND], REPLACEMENT, "signed by a validator"),
]
VIOLATING_CASES = [case for case in CASES if case[-1]]


@pytest.mark.parametrize(("check", "calls", "faults", "expected"), CASES)
def test_epoch_check(check: Check, calls: list[Call], faults: list[Fault], expected: str) -> None:
    messages = [violation.message for violation in check(History(AMENDED_NETWORK, calls, faults))]
    parts = expected.split("|") if expected else []
    assert all(part in message for part, message in zip(parts, messages, strict=True))


@pytest.mark.parametrize(("write", "is_retained"), [(FIRST, False), (SECOND, True)])
def test_certificate_has_the_retention_of_its_epoch(write: Call, is_retained: bool) -> None:
    network = replace(NETWORK, amendments=(build_amendment(2 * RETENTION_MS),))
    time_ms = write.end_ms + RETENTION_MS
    read = Call("get_block", app_id=write.app_id, sequence=write.sequence, outcome="expired")
    read.start_ms = read.end_ms = time_ms
    assert any(check_denials(History(network, [write, read], INCREASE))) == is_retained
