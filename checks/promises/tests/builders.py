"""A correct record of 4 validators with known keys, which each test then corrupts."""

import json
import struct
from collections.abc import Callable, Iterator

from py_arkworks_bls12381 import G1Point, G2Point, Scalar

from promise_check.artifacts import Verifier
from promise_check.codec import Codec
from promise_check.encoding import VOTE_TAG, hash_value
from promise_check.faults import Fault
from promise_check.history import History, Violation
from promise_check.network import Network
from promise_check.records import Call, generate_block, generate_state_root, hash_content

Check = Callable[[History], Iterator[Violation]]
APP_ID = "07" * 32
BLOCK_SIZE = 100
RETENTION_MS = 600_000
START_MS = 1_000_000
SECRET_KEYS = (11, 222, 3333, 44444)
NETWORK = Network(
    admin_key=bytes(32),
    max_blob_bytes=1024,
    vote_window_ms=30_000,
    clock_allowance_ms=5000,
    retention_ms=RETENTION_MS,
    identity_keys=tuple(bytes([index]) * 32 for index in range(4)),
    vote_keys=tuple((G2Point() * Scalar(key)).to_compressed_bytes() for key in SECRET_KEYS),
    addresses=(),
)
VERIFIER = Verifier(NETWORK)
AUDIT_SUMMARY = {
    "blob_count": 3,
    "min_holder_count": 4,
    "is_listing_complete": True,
    "unavailable_count": 0,
    "pending_states": [],
    "contested_states": [],
}


def build_fault(kind: str, validators: list[int], start_ms: int, end_ms: int) -> list[Fault]:
    return [Fault(kind, validators, start_ms, start_ms, end_ms, end_ms)]


def build_readiness_gap(start_ms: int, duration_ms: int) -> list[Call]:
    states = (0, "RRRR"), (1, "RrRR"), (1 + duration_ms, "RRRR")
    return [
        Call("status", start_ms=start_ms + offset_ms, end_ms=start_ms + offset_ms, detail=letters)
        for offset_ms, letters in states
    ]


def build_subject(sequence: int) -> bytes:
    previous_hash = bytes(32)
    if sequence:
        previous_hash = hash_value("certda/v1/subject", build_subject(sequence - 1))
    blob_id = Codec(4).compute_blob_id(APP_ID, generate_block(APP_ID, sequence, BLOCK_SIZE))
    prefix = b"\1" + bytes.fromhex(APP_ID) + struct.pack("<Q", sequence) + previous_hash
    return prefix + bytes.fromhex(blob_id + generate_state_root(APP_ID, sequence))


def sign_subject(
    subject: bytes,
    timestamp_ms: int,
    signers: int = 0b0111,
    epoch: int = 0,
    keys: tuple[int, ...] = SECRET_KEYS,
) -> str:
    secret_key = sum(key for index, key in enumerate(keys) if signers >> index & 1)
    message = VERIFIER.encode_message("certda/v1/vote", subject, timestamp_ms, epoch)
    signature = G1Point.hash_to_curve(message, VOTE_TAG) * Scalar(secret_key)
    body = (
        subject
        + struct.pack("<QHHB", timestamp_ms, 1, epoch, signers)
        + signature.to_compressed_bytes()
    )
    return (b"certda" + bytes([2 if epoch else 1]) + VERIFIER.network_id + b"\0" + body).hex()


def build_calls() -> dict[str, Call]:
    """Returns three writes 10 s apart, a read of each after 30 s, and the final audit."""
    calls = {}
    for sequence in range(3):
        time_ms = START_MS + sequence * 10_000
        for name, operation, start_ms in (
            ("write", "post_block", time_ms),
            ("read", "get_block", time_ms + 30_000),
        ):
            calls[f"{name}_{sequence}"] = Call(
                operation,
                app_id=APP_ID,
                sequence=sequence,
                state_root=generate_state_root(APP_ID, sequence),
                content_hash=hash_content(generate_block(APP_ID, sequence, BLOCK_SIZE)),
                size=BLOCK_SIZE,
                scheduled_ms=start_ms,
                start_ms=start_ms,
                end_ms=start_ms + 50,
                artifact=sign_subject(build_subject(sequence), time_ms),
            )
    end_ms = START_MS + 100_000
    calls["status"] = Call("status", start_ms=end_ms, end_ms=end_ms, detail="RRRR")
    calls["audit"] = Call("final_availability", detail=json.dumps(AUDIT_SUMMARY))
    return calls
