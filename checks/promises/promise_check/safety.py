"""Checks that hold at all times, also while more than f validators are down."""

import json
import random
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from .artifacts import EQUIVOCATION_FILE, Certificate, Verifier
from .codec import Codec
from .faults import ABSTENTION_KINDS, DISK_LOSS_KINDS
from .history import (
    BLOB_READS,
    CLOCK_ERROR_MS,
    OVERLOAD_POSTS,
    POSTS,
    RESTORE_POSTS,
    STATE_POSTS,
    UNIQUE_POSTS,
    History,
    Violation,
)
from .network import Network
from .records import RETRYABLE_OUTCOMES, Call, generate_block, hash_content

SIGNATURE_BATCH_SIZE = 2000
ENCODED_SAMPLE_COUNT = 500
PROBE_OUTCOMES = {"repeated_post": "ok", "conflicting_post": "conflict", "gap_post": "sequence_gap"}


def verify_signatures(network: Network, certificates: list[Certificate]) -> list[Certificate]:
    return Verifier(network).find_invalid_signatures(certificates)


def check_certificates(history: History) -> Iterator[Violation]:
    """Every certificate has a quorum of signers and a valid aggregate signature."""
    yield from history.malformed
    certificates = list(history.certificate_calls)
    offsets = range(0, len(certificates), SIGNATURE_BATCH_SIZE)
    batches = [certificates[offset : offset + SIGNATURE_BATCH_SIZE] for offset in offsets]
    with ProcessPoolExecutor() as pool:
        for invalid in pool.map(partial(verify_signatures, history.network), batches):
            for certificate in invalid:
                yield Violation("invalid signature", history.certificate_calls[certificate])


def check_subjects(history: History) -> Iterator[Violation]:
    """A certificate is about the app, sequence, blob and state root of its request."""
    for call in history.calls:
        certificate = history.get_certificate(call)
        if certificate is None:
            continue
        pairs: list[tuple[str, str]] = [(call.app_id, certificate.app_id)]
        pairs.append((call.blob_id, certificate.blob_id))
        if call.sequence >= 0 and call.operation != "post_blob":
            pairs.append((str(call.sequence), str(certificate.sequence)))
            pairs.append((call.state_root, certificate.state_root))
        for requested, certified in pairs:
            if requested and requested != certified:
                yield Violation(f"requested {requested}, certified {certified}", call)


def compute_posted_blob_id(validator_count: int, write: Call) -> str:
    block = generate_block(write.app_id, write.sequence, write.size)
    if hash_content(block) != write.content_hash:
        raise ValueError(f"content_hash {write.content_hash} is not of a generated block")
    return Codec(validator_count).compute_blob_id(write.app_id, block)


def check_blob_ids(history: History) -> Iterator[Violation]:
    """The certified blob id is the commitment to the posted bytes, on a random sample."""
    writes = random.sample(history.writes, min(len(history.writes), ENCODED_SAMPLE_COUNT))
    compute_id = partial(compute_posted_blob_id, history.network.validator_count)
    with ProcessPoolExecutor() as pool:
        for write, blob_id in zip(writes, pool.map(compute_id, writes), strict=True):
            if history.certificates[write.artifact].blob_id != blob_id:
                yield Violation(f"the posted bytes have blob_id {blob_id}", write)


def check_one_result(history: History) -> Iterator[Violation]:
    """All verdicts on a blob are equal, and for an honest app they are the posted bytes."""
    verdicts = {
        certificate.blob_id: call.content_hash
        for call in history.get_calls(*POSTS, *OVERLOAD_POSTS, *RESTORE_POSTS, *UNIQUE_POSTS)
        if (certificate := history.get_certificate(call))
    }
    proven_ids = {call.blob_id for call in history.get_calls("get_proof") if call.artifact}
    for read in history.get_calls(*BLOB_READS):
        if read.outcome not in ("ok", "invalid_encoding"):
            if read.content_hash:
                yield Violation("a failed read left an output file", read)
            continue
        blob_id, verdict = history.find_blob_id(read), read.content_hash or read.outcome
        if verdicts.setdefault(blob_id, verdict) != verdict:
            yield Violation(f"blob {blob_id} has verdicts {verdicts[blob_id]} and {verdict}", read)
        elif verdict == "invalid_encoding" and blob_id not in proven_ids:
            yield Violation(f"no reader got a proof for blob {blob_id}", read)


def check_proofs(history: History) -> Iterator[Violation]:
    """Every proof is valid, and is about the requested blob or about a dishonest app."""
    codec = Codec(history.network.validator_count)
    for artifact, call in history.proofs.items():
        file_kind, body = history.verifier.split_file(artifact)
        try:
            if file_kind == EQUIVOCATION_FILE:
                history.verifier.verify_equivocation(body)
                if body[:32].hex() in history.honest_apps:
                    yield Violation("an honest app signed two headers", call)
                elif body[40:72] != body[248:280]:
                    yield Violation("the reported headers have different predecessors", call)
            elif call.blob_id not in (codec.verify_proof(body), ""):
                yield Violation("the proof is about another blob", call)
        except ValueError as error:
            yield Violation(str(error), call)


def check_one_state(history: History) -> Iterator[Violation]:
    """Each app and sequence has one certified header, which names its predecessor."""
    for certificate, call in history.certificate_calls.items():
        if not certificate.is_state:
            continue
        app_id, sequence = certificate.app_id, certificate.sequence
        first = history.state_calls[app_id, sequence]
        if history.certificates[first.artifact].subject != certificate.subject:
            yield Violation(f"conflict with certificate {first.artifact}", call)
        elif call is not first:
            continue
        if previous := history.state_calls.get((app_id, sequence - 1)):
            expected_hash = history.certificates[previous.artifact].subject_hash
        elif sequence == 0:
            expected_hash = "00" * 32
        else:
            if app_id in history.honest_apps:
                yield Violation("the predecessor has no certificate", call)
            continue
        if certificate.previous_header_hash != expected_hash:
            yield Violation(f"expected previous_header_hash {expected_hash}", call)


def check_retries(history: History) -> Iterator[Violation]:
    """A repeated write succeeds, a changed one is refused, and an honest one is never rejected."""
    for call in history.get_calls(*PROBE_OUTCOMES, *POSTS):
        expected_outcome = PROBE_OUTCOMES.get(call.operation, "ok")
        if call.outcome == "sequence_gap" and call.operation in STATE_POSTS:
            continue  # `check_sequence_gaps` decides.
        if call.outcome != expected_outcome and call.outcome not in RETRYABLE_OUTCOMES:
            yield Violation(f"expected outcome {expected_outcome}", call)


def check_denials(history: History) -> Iterator[Violation]:
    """Certified data is never not found, and is expired only after its retention."""
    for read in history.get_calls(*BLOB_READS, "get_state", "get_range_proof"):
        if read.outcome in ("ok", "invalid_encoding") or read.outcome in RETRYABLE_OUTCOMES:
            continue
        if read.outcome not in ("expired", "not_found"):
            yield Violation("undocumented outcome of a read", read)
        target = history.find_target_call(read)
        if target is None:
            if read.outcome == "expired" and read.app_id in history.honest_apps:
                yield Violation("a state that was never written is reported as expired", read)
            continue
        expiry_ms = history.get_expiry_ms(target)
        if read.end_ms < expiry_ms - CLOCK_ERROR_MS and read.outcome == "expired":
            yield Violation(f"expired {expiry_ms - read.end_ms} ms early", read)
        # Validators forget an expired blob's id, so only a sequence or certificate shows expiry.
        is_forgotten = read.operation == "get_blob" and read.end_ms >= expiry_ms
        was_certified = history.is_earlier(target, read)
        was_certified |= target.client == read.client and target.end_ms <= read.start_ms
        if read.outcome == "not_found" and was_certified and not is_forgotten:
            yield Violation(f"certified at {target.end_ms}, and not found", read)


def check_heads(history: History) -> Iterator[Violation]:
    """A head is at least as high as every state that a client held before the read began (S17)."""
    # By app and client, the calls that raised the highest sequence, in the order of their ends.
    maxima: dict[str, dict[str, list[tuple[int, Call]]]] = defaultdict(lambda: defaultdict(list))
    for call in history.calls:
        if (certificate := history.get_certificate(call)) and certificate.is_state:
            entries = maxima[certificate.app_id][call.client]
            if not entries or certificate.sequence > entries[-1][0]:
                entries.append((certificate.sequence, call))
    for read in history.get_calls("get_head"):
        if read.outcome in RETRYABLE_OUTCOMES:
            continue
        head = history.get_certificate(read)
        for entries in maxima[read.app_id].values():
            index = bisect_right(entries, head.sequence if head else -1, key=lambda item: item[0])
            # Expired locks make a head expired, which only a retained state contradicts.
            while read.outcome == "expired" and index < len(entries):
                if read.end_ms < history.get_expiry_ms(entries[index][1]) - CLOCK_ERROR_MS:
                    break
                index += 1
            if index < len(entries) and history.is_earlier(entries[index][1], read):
                sequence, call = entries[index]
                yield Violation(f"{call.client} held sequence {sequence} at {call.end_ms}", read)
                break


def check_abstentions(history: History) -> Iterator[Violation]:
    """No vote without a sync (S2), with a wrong clock (S4), or before the full pass (S10)."""
    network = history.network
    # In the order of the calls' ends.
    entries = list(history.certificate_calls.items())
    for fault in history.faults:
        if fault.kind in DISK_LOSS_KINDS:
            end_ms = fault.undo_ms + network.abstention_ms
        elif fault.kind in ABSTENTION_KINDS:
            end_ms = fault.undo_ms
        else:
            continue
        start_ms, end_ms = fault.active_ms + CLOCK_ERROR_MS, end_ms - CLOCK_ERROR_MS
        honest_validators = set(fault.validators) - history.get_byzantine_validators(end_ms)
        mask = sum(1 << index for index in honest_validators)
        first_index, end_index = (
            bisect_left(entries, time_ms, key=lambda entry: entry[1].end_ms)
            for time_ms in (start_ms - network.abstention_ms, end_ms)
        )
        for certificate, call in entries[first_index:end_index]:
            if certificate.timestamp_ms > start_ms and certificate.signers & mask:
                yield Violation(f"signed by a validator of {fault}", call)


def check_invalid_requests(history: History) -> Iterator[Violation]:
    """Only Byzantine validators accept a dishonest app's invalid requests (S3, S6)."""
    for call in history.get_calls("invalid_request"):
        byzantine_validators = history.get_byzantine_validators(call.end_ms + CLOCK_ERROR_MS)
        if accepting := set(json.loads(call.detail)["accepted_by"]) - byzantine_validators:
            yield Violation(f"accepted by honest validators {sorted(accepting)}", call)
