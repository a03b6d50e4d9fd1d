"""The checker's own verifier and codec against the published test vectors."""

import json
import struct
from pathlib import Path
from typing import Any

import pytest
from blake3 import blake3

from promise_check.amendments import apply_amendment
from promise_check.artifacts import Verifier
from promise_check.codec import Codec
from promise_check.network import Network
from promise_check.wire import encode_read_header

VECTORS_DIRECTORY = Path(__file__).parents[3] / "tests" / "vectors"
CERTIFICATE_VECTORS = json.loads((VECTORS_DIRECTORY / "certificates.json").read_text())
CODEC_VECTORS = json.loads((VECTORS_DIRECTORY / "codec.json").read_text())
VERIFIER = Verifier(Network.parse_toml(CERTIFICATE_VECTORS["network_toml"]))
AMENDMENT_VECTORS = json.loads((VECTORS_DIRECTORY / "amendments.json").read_text())
AMENDED_VERIFIER = Verifier(Network.parse_toml(AMENDMENT_VECTORS["network_toml"]))


def is_certificate_valid(verifier: Verifier, artifact: str) -> bool:
    try:
        return not verifier.find_invalid_signatures([verifier.parse_certificate(artifact)])
    except ValueError:
        return False


@pytest.mark.parametrize(
    "vector", CERTIFICATE_VECTORS["certificates"] + CERTIFICATE_VECTORS["invalid_files"]
)
def test_certificate_verdict(vector: dict[str, Any]) -> None:
    assert is_certificate_valid(VERIFIER, vector["artifact"]) == (vector["expected"] == "valid")


@pytest.mark.parametrize("vector", CERTIFICATE_VECTORS["equivocation_proofs"])
def test_equivocation_verdict(vector: dict[str, Any]) -> None:
    try:
        VERIFIER.verify_equivocation(VERIFIER.split_file(vector["artifact"])[1])
        is_valid = True
    except ValueError:
        is_valid = False
    assert is_valid == (vector["expected"] == "valid")


@pytest.mark.parametrize("vector", [entry for entry in CODEC_VECTORS["valid"] if entry["n"] <= 100])
def test_blob_id(vector: dict[str, Any]) -> None:
    blob = blake3(struct.pack("<Q", vector["seed"])).digest(vector["size"])
    assert Codec(vector["n"]).compute_blob_id(CODEC_VECTORS["app_id"], blob) == vector["blob_id"]


def test_request_header() -> None:
    vectors = json.loads((VECTORS_DIRECTORY / "wire.json").read_text())
    request, header = (
        next(entry["bytes"] for entry in vectors[section] if entry["variant"] == "GetFragments")
        for section in ("Request", "request_headers")
    )
    assert encode_read_header(0x0102030405060708, len(request) // 2, 0).hex() == header


@pytest.mark.parametrize("vector", CODEC_VECTORS["invalid"])
def test_invalid_encoding_proof(vector: dict[str, Any]) -> None:
    codec, proof = Codec(vector["n"]), bytes.fromhex(vector["proof"])
    assert codec.verify_proof(proof) == vector["blob_id"]
    with pytest.raises(ValueError, match="does not belong"):
        codec.verify_proof(proof[:-1] + bytes([proof[-1] ^ 1]))


@pytest.mark.parametrize("vector", AMENDMENT_VECTORS["amendments"], ids=lambda item: item["name"])
def test_amendment_verdict(vector: dict[str, Any]) -> None:
    # The checker reads only network files, in which no amendment is repeated.
    previous = AMENDED_VERIFIER.committees[0 if vector["name"] == "known" else 1]
    try:
        apply_amendment(previous, AMENDED_VERIFIER.network_id, bytes.fromhex(vector["bytes"]))
        is_valid = True
    except ValueError:
        is_valid = False
    assert is_valid == (vector["expected"] == "valid")


@pytest.mark.parametrize("vector", AMENDMENT_VECTORS["certificates"])
def test_certificate_verdict_after_an_amendment(vector: dict[str, Any]) -> None:
    assert is_certificate_valid(AMENDED_VERIFIER, vector["artifact"]) == (
        vector["expected"] == "valid"
    )
