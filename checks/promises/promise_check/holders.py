"""Counts the holders of certified blobs from the fragments that each validator serves."""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import dataclass

from .artifacts import INVALID_ENCODING_SUBJECT, Certificate
from .codec import Codec
from .faults import BIT_FLIP_KIND, RESTART_KINDS, UNBOUNDED_MS, Fault, find_state_time
from .history import CLOCK_ERROR_MS, History, Violation
from .liveness import find_recovery_time
from .records import RECOVERY_LIMIT_MS, Call, get_publication_limit_ms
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
    """Yields a count for each dishonest or sampled blob that outlives the last response.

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
    for blob_id in responses.keys() & history.blob_calls.keys():
        posts.setdefault(blob_id, history.blob_calls[blob_id])
    for blob_id, post in posts.items():
        if history.blob_expiry_ms[blob_id] > end_ms + CLOCK_ERROR_MS:
            proof_blob_ids = find_proof_blob_ids(history, responses[blob_id])
            calls = [call for key in proof_blob_ids or [blob_id] for call in responses[key]]
            holders = find_holders(codec, calls) & honest_validators
            yield HolderCount(post, bool(proof_blob_ids), holders, honest_validators - holders)


def check_holders(history: History) -> Iterator[Violation]:
    """In the end every honest validator holds each of them (S11, S15), or its proof (S12)."""
    for count in count_holders(history):
        if count.missing_holders:
            subject = "the blob's proof" if count.has_proof else "the blob"
            message = f"honest validators {sorted(count.missing_holders)} do not hold {subject}"
            yield Violation(message, count.post)


@dataclass(frozen=True)
class Recovery:
    """After `fault`, the first report of `ready`, and the first with an empty backlog too."""

    fault: Fault
    ready_ms: int
    recovered_ms: int


def get_repair_deadline_ms(recovery: Recovery, certified_ms: int, limit_ms: int) -> int:
    """Returns when a validator must hold a blob again. A claim of `ready` only advances that."""
    fault = recovery.fault
    if fault.kind == BIT_FLIP_KIND:
        # The sample itself may be the first read of a damaged record.
        return UNBOUNDED_MS if certified_ms < fault.start_ms else 0
    is_claimed = fault.kind in RESTART_KINDS and certified_ms + limit_ms < fault.end_ms
    deadline_ms = recovery.ready_ms if is_claimed else recovery.recovered_ms + limit_ms
    return min(fault.end_ms + RECOVERY_LIMIT_MS, deadline_ms)


def find_required_samples(history: History) -> Iterator[tuple[Call, bool]]:
    """Yields each sample that its validator had to serve, and whether it served it or its proof."""
    limit_ms = get_publication_limit_ms(history.retention_ms)
    codec = Codec(history.network.validator_count)
    recoveries = defaultdict(list)
    for fault in history.faults:
        for index in fault.validators:
            ready_ms = find_state_time(history.statuses, index, fault.end_ms, "R")
            recovered_ms = find_recovery_time(history, index, fault.end_ms)
            recoveries[index].append(Recovery(fault, ready_ms, recovered_ms))
    rounds: dict[tuple[int, str], list[Call]] = defaultdict(list)
    for call in history.get_calls("sample_fragment"):
        rounds[call.scheduled_ms, call.blob_id].append(call)
    for (round_ms, blob_id), calls in rounds.items():
        if blob_id not in history.blob_calls:
            continue
        certified_ms = history.blob_calls[blob_id].end_ms
        proof_calls = [
            call
            for proof_blob_id in find_proof_blob_ids(history, calls)
            for call in rounds.get((round_ms, proof_blob_id), [])
        ]
        holders = find_holders(codec, proof_calls or calls)
        end_ms = max(call.end_ms for call in calls + proof_calls)
        start_ms = max(certified_ms, history.get_outage_end_ms(certified_ms, end_ms))
        if history.blob_expiry_ms[blob_id] <= end_ms + CLOCK_ERROR_MS:
            continue
        byzantine_validators = history.get_byzantine_validators(end_ms)
        for call in calls:
            deadlines_ms = [
                get_repair_deadline_ms(recovery, certified_ms, limit_ms)
                for recovery in recoveries[call.validator_index]
                if recovery.fault.start_ms <= end_ms
            ]
            is_due = call.start_ms >= max([start_ms + limit_ms, *deadlines_ms])
            if is_due and call.validator_index not in byzantine_validators:
                yield call, call.validator_index in holders


def check_sampled_holders(history: History) -> Iterator[Violation]:
    """During the faults too, each recovered honest validator holds every certified blob."""
    for call, is_held in find_required_samples(history):
        if not is_held:
            yield Violation(f"validator {call.validator_index} does not hold the blob", call)
