"""Counts the holders of dishonest apps' blobs, whose certificates an audit may not list."""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass

from .artifacts import INVALID_ENCODING_SUBJECT, Certificate
from .codec import Codec
from .history import History, Violation
from .records import Call
from .safety import CLOCK_ERROR_MS
from .wire import FRAGMENT_PREFIX, INVALID_ENCODING_PREFIX, PROOF_BLOB_ID_RANGE


@dataclass(frozen=True)
class HolderCount:
    """If `has_proof`, the sets are about the proof's fragments. Both hold honest validators."""

    post: Call
    has_proof: bool
    holders: set[int]
    missing_holders: set[int]


def find_holders(codec: Codec, responses: list[Call]) -> set[int]:
    """Returns the validators that sent a valid fragment with the index assigned to them."""
    holders = set()
    for call in responses:
        payload = bytes.fromhex(call.detail)
        if payload.startswith(FRAGMENT_PREFIX):
            with suppress(ValueError):
                fragment = codec.verify_fragment(payload.removeprefix(FRAGMENT_PREFIX))
                expected_index = codec.get_fragment_index(call.blob_id, call.validator_index)
                if (fragment.blob_id, fragment.index) == (call.blob_id, expected_index):
                    holders.add(call.validator_index)
    return holders


def find_proof_blob_ids(history: History, responses: list[Call]) -> set[str]:
    """Returns the proofs of the requested blob for which a response has a valid certificate."""
    certificates: set[Certificate] = set()
    for call in responses:
        payload = bytes.fromhex(call.detail)
        if payload.startswith(INVALID_ENCODING_PREFIX):
            with suppress(ValueError):
                body = payload.removeprefix(INVALID_ENCODING_PREFIX)
                certificate = history.verifier.parse_certificate_body(body)
                is_proof = certificate.subject[0] == INVALID_ENCODING_SUBJECT
                if is_proof and certificate.blob_id == call.blob_id:
                    certificates.add(certificate)
    return {
        certificate.subject[PROOF_BLOB_ID_RANGE].hex()
        for certificate in certificates
        if not history.verifier.find_invalid_signatures([certificate])
    }


def count_holders(history: History) -> Iterator[HolderCount]:
    """Yields a count for each certified blob of a dishonest app that outlives the last response.

    A validator without a recorded response is no holder.
    """
    final_calls = history.get_calls("get_fragment", "final_availability")
    end_ms = max((call.end_ms for call in final_calls), default=0)
    validator_count = history.network.validator_count
    honest_validators = set(range(validator_count)) - history.get_byzantine_validators(end_ms)
    codec = Codec(validator_count)
    responses: dict[str, list[Call]] = defaultdict(list)
    for call in history.get_calls("get_fragment"):
        responses[call.blob_id].append(call)
    posts = {
        certificate.blob_id: call
        for call in history.get_calls("dishonest_post")
        if (certificate := history.get_certificate(call))
    }
    for blob_id, post in posts.items():
        if history.blob_expiry_ms[blob_id] > end_ms + CLOCK_ERROR_MS:
            proof_blob_ids = find_proof_blob_ids(history, responses[blob_id])
            calls = [call for key in proof_blob_ids or [blob_id] for call in responses[key]]
            holders = find_holders(codec, calls) & honest_validators
            yield HolderCount(post, bool(proof_blob_ids), holders, honest_validators - holders)


def check_holders(history: History) -> Iterator[Violation]:
    """In the end every honest validator holds each hidden blob (S11), or its proof (S12)."""
    for count in count_holders(history):
        if count.missing_holders:
            subject = "the blob's proof" if count.has_proof else "the blob"
            message = f"honest validators {sorted(count.missing_holders)} do not hold {subject}"
            yield Violation(message, count.post)
