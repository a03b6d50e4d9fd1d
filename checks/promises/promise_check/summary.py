"""The counts and measurements of a run, which show what the checks were applied to."""

from collections import Counter, defaultdict
from itertools import pairwise

from .app_faults import measure_goodput
from .coverage import count_workloads
from .events import measure_event_delays
from .faults import DISK_LOSS_KINDS
from .history import BLOB_READS, History
from .holders import count_holders
from .liveness import measure_recoveries, measure_resumption, measure_writes


def compute_percentiles(values: list[int]) -> dict[str, int]:
    ordered = sorted(values) or [0]
    ranks = {"p50": 0.5, "p99": 0.99, "p999": 0.999, "max": 1.0}
    percentiles = {name: ordered[int(rank * (len(ordered) - 1))] for name, rank in ranks.items()}
    return {"count": len(values), **percentiles}


def summarize_faults(history: History) -> dict[str, dict[str, object]]:
    """`vote_share` shows that a fault took effect: its validators' share of possible votes."""
    recoveries: dict[str, list[int]] = defaultdict(list)
    for fault, _, delay_ms in measure_recoveries(history):
        recoveries[fault.kind].append(delay_ms)
    samples = [(write, history.certificates[write.artifact]) for write in history.writes[::20]]
    summaries: dict[str, dict[str, object]] = {}
    for kind in sorted({fault.kind for fault in history.faults}):
        faults = [fault for fault in history.faults if fault.kind == kind]
        vote_count = possible_count = 0
        for fault in faults:
            mask = sum(1 << index for index in fault.validators)
            end_ms = fault.undo_ms + history.network.vote_window_ms * (kind in DISK_LOSS_KINDS)
            for write, certificate in samples:
                if fault.active_ms < certificate.timestamp_ms and write.end_ms < end_ms:
                    vote_count += (certificate.signers & mask).bit_count()
                    possible_count += len(fault.validators)
        summaries[kind] = {
            "validator_count": sum(len(fault.validators) for fault in faults),
            "vote_share": round(vote_count / possible_count, 3) if possible_count else None,
            "recovery_ms": compute_percentiles(recoveries[kind]),
        }
    return summaries


def measure_peak_memory(history: History) -> list[int]:
    """Returns each validator's highest resident size in MiB while it was honest."""
    peaks: dict[int, int] = defaultdict(int)
    for call in history.get_calls("memory"):
        byzantine_validators = history.get_byzantine_validators(call.end_ms)
        for index, size in enumerate(call.detail.split()):
            if index not in byzantine_validators:
                peaks[index] = max(peaks[index], int(size))
    return list(peaks.values())


def summarize_holders(history: History) -> dict[str, Counter[str]]:
    """By behavior. Only repair can have given a fragment to a validator that did not sign."""
    summaries: dict[str, Counter[str]] = defaultdict(Counter)
    for count in count_holders(history):
        signers = history.certificates[count.post.artifact].signers
        summaries[count.post.detail or "honest"].update(
            blob_count=1,
            proof_count=int(count.has_proof),
            holder_count=len(count.holders),
            non_signer_holder_count=sum(not signers >> index & 1 for index in count.holders),
            missing_holder_count=len(count.missing_holders),
        )
    return summaries


def summarize_history(history: History) -> dict[str, object]:
    outcomes: dict[str, Counter[str]] = defaultdict(Counter)
    for call in history.calls:
        outcomes[call.operation][call.outcome] += 1
    readers: dict[str, set[str]] = defaultdict(set)
    invalid_ids = set()
    for read in history.get_calls(*BLOB_READS):
        if read.outcome in ("ok", "invalid_encoding"):
            readers[history.find_blob_id(read)].add(read.client)
        if read.outcome == "invalid_encoding":
            invalid_ids.add(history.find_blob_id(read))
    measurements = list(measure_writes(history))
    times = [write.scheduled_ms for write in history.writes] or [0]
    last_ms = max(times)
    seconds_by_count: dict[int, float] = defaultdict(float)
    for (start_ms, count), (end_ms, _) in pairwise(history.unready_counts):
        seconds_by_count[count] += max(0, min(end_ms, last_ms) - start_ms) / 1000
    return {
        "load_seconds": round((last_ms - min(times)) / 1000),
        "honest_app_count": len(history.honest_apps),
        "certified_block_count": len(history.writes),
        "certificate_count": len(history.certificate_calls),
        "certificate_counts_by_epoch": Counter(item.epoch for item in history.certificate_calls),
        "proof_count": len(history.proofs),
        "invalid_blob_count": len(invalid_ids),
        "blobs_with_several_readers": sum(len(clients) > 1 for clients in readers.values()),
        "outcomes": outcomes,
        "workloads": count_workloads(history),
        "overloads": [
            {"quota": call.size, "goodput": round(measure_goodput(history, call), 1)}
            for call in history.get_calls("overload")
        ],
        "takeover_ms": compute_percentiles(
            [call.end_ms - call.start_ms for call in history.get_calls("takeover")]
        ),
        "final_holders": summarize_holders(history),
        "write_latency_ms": compute_percentiles(
            [latency_ms for _, latency_ms, is_delayed in measurements if not is_delayed]
        ),
        "delayed_write_latency_from_schedule_ms": compute_percentiles(
            [call.end_ms - call.scheduled_ms for call, _, is_delayed in measurements if is_delayed]
        ),
        "read_latency_ms": compute_percentiles(
            [
                read.end_ms - read.start_ms
                for read in history.get_calls("get_block", "get_blob")
                if read.outcome == "ok"
            ]
        ),
        "event_delay_ms": compute_percentiles(
            [delay_ms for _, _, delay_ms in measure_event_delays(history)]
        ),
        "peak_resident_mib": compute_percentiles(measure_peak_memory(history)),
        "faults": summarize_faults(history),
        "seconds_by_faulty_count": {
            count: round(seconds)
            for count, seconds in sorted(seconds_by_count.items())
            if seconds >= 1
        },
        "outages": [
            {
                "start_ms": outage.start_ms,
                "duration_ms": outage.end_ms - outage.start_ms,
                "resumption_ms": compute_percentiles(
                    [delay_ms for _, delay_ms in measure_resumption(history, outage)]
                ),
            }
            for outage in history.write_outages
        ],
    }
