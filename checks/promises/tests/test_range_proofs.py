"""The verifier of range proofs agrees with the published vectors, and its check can fail."""

import json
import struct
from dataclasses import replace
from typing import Any

import pytest
from blake3 import blake3

from promise_check import liveness, safety
from promise_check.codec import Codec
from promise_check.history import History
from promise_check.range_proofs import Opening, ProvenRange, check_range_proofs
from promise_check.records import Call, generate_block, hash_content

from .builders import APP_ID, BLOCK_SIZE, NETWORK, Check, build_calls
from .test_formats import VECTORS_DIRECTORY, VERIFIER

VECTORS = json.loads((VECTORS_DIRECTORY / "range-proofs.json").read_text())
CALLS = build_calls()


@pytest.mark.parametrize("vector", VECTORS["openings"], ids=lambda vector: vector["name"])
def test_opening_proves_its_range(vector: dict[str, Any]) -> None:
    blob, offset = (
        blake3(struct.pack("<Q", vector["size"])).digest(vector["size"]),
        vector["offset"],
    )
    expected = ProvenRange(vector["blob_id"], offset, blob[offset : offset + vector["length"]])
    assert Opening(vector["n"], bytes.fromhex(vector["opening"])).verify_range() == expected


@pytest.mark.parametrize("vector", VECTORS["proofs"], ids=lambda vector: vector["name"])
def test_range_proof_verdict(vector: dict[str, Any]) -> None:
    try:
        certificate, opening = VERIFIER.split_range_proof(vector["artifact"])
        proven = Opening(VERIFIER.network.validator_count, opening).verify_range()
        is_valid = proven.blob_id == certificate.blob_id
        is_valid &= not VERIFIER.find_invalid_signatures([certificate])
    except ValueError:
        is_valid = False
    assert is_valid == (vector["expected"] == "valid")


def build_proof(opened_sequence: int = 0, certificate: str = CALLS["write_0"].artifact) -> Call:
    """Returns a proof of the bytes 60..70, which lie in both data fragments of 64 bytes."""
    codec, block = Codec(4), generate_block(APP_ID, opened_sequence, BLOCK_SIZE)
    data = {0: block[:64], 1: block[64:].ljust(64, b"\0")}
    parity = codec._interpolate_fragments(data, 4)[2:]
    leaves = b"".join(codec._hash_leaf(index, item) for index, item in enumerate(parity, 2))
    sibling = blake3(leaves, key=b"certda/merkle-tree/internal-node").digest()
    header = bytes.fromhex(APP_ID) + struct.pack("<Q", BLOCK_SIZE) + codec._compute_root(block)
    opening = header + struct.pack("<QQI32sI", 60, 10, 1, sibling, BLOCK_SIZE) + block
    return replace(
        CALLS["read_0"],
        operation="get_range_proof",
        offset=60,
        size=10,
        content_hash=hash_content(block[60:70]),
        artifact=certificate[:78] + "03" + certificate[80:] + opening.hex(),
    )


PROOF = build_proof()
FORGED_CERTIFICATE = CALLS["write_0"].artifact[:-96] + CALLS["write_1"].artifact[-96:]
VIOLATING_CASES: list[tuple[Check, Call]] = [
    (check_range_proofs, replace(PROOF, artifact=PROOF.artifact[:-2])),
    (check_range_proofs, replace(PROOF, artifact=PROOF.artifact[:-8] + "00000000")),
    (check_range_proofs, build_proof(opened_sequence=1)),
    (check_range_proofs, replace(PROOF, offset=61)),
    (check_range_proofs, replace(PROOF, size=9)),
    (check_range_proofs, replace(PROOF, content_hash=hash_content(b"other"))),
    (check_range_proofs, replace(PROOF, content_hash="")),
    (check_range_proofs, replace(PROOF, artifact="", outcome="invalid_encoding")),
    (safety.check_certificates, build_proof(certificate=FORGED_CERTIFICATE)),
    (safety.check_certificates, replace(PROOF, artifact=CALLS["write_0"].artifact[:-2])),
    (safety.check_subjects, replace(PROOF, sequence=1)),
    (safety.check_denials, replace(PROOF, artifact="", outcome="not_found")),
    (safety.check_denials, replace(PROOF, artifact="", outcome="range_not_satisfiable")),
    (liveness.check_read_availability, replace(PROOF, artifact="", outcome="unavailable")),
]


@pytest.mark.parametrize(("check", "call"), VIOLATING_CASES)
def test_reports_only_the_wrong_proof(check: Check, call: Call) -> None:
    assert list(check(History(NETWORK, [*CALLS.values(), PROOF], []))) == []
    assert len(list(check(History(NETWORK, [*CALLS.values(), call], [])))) == 1
