"""Checks of progress, retrieval and recovery. The time limits are fixed here."""

import json
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from .faults import (
    BIT_FLIP_KIND,
    DISK_LOSS_KINDS,
    LOST_MACHINE_KIND,
    RESTART_KINDS,
    Fault,
    Interval,
    find_state_time,
)
from .history import BLOB_READS, CLOCK_ERROR_MS, OCCASIONAL_POSTS, POSTS, History, Violation
from .pending import is_audit_correct, may_be_pending
from .records import RECOVERY_LIMIT_MS, REPLAY_BLOCK_COUNT, RETRYABLE_OUTCOMES, Call
from .safety import PROBE_OUTCOMES

WRITE_LIMIT_MS = 10_000
RESUMPTION_LIMIT_MS = 5_000
UNREACHABLE_LIMIT_MS = 10_000
# In units of the retention, by when a segment with a damaged record has been deleted.
MAX_DAMAGE_AGE = 1.2
# How long a validator may still report a full disk after the fault has freed the space.
FULL_DISK_LIMIT_MS = 30_000
# A block that expires this soon after the end of the run may expire before its final read.
FINAL_READ_MARGIN_MS = 30_000


def get_app_outages(history: History, client: str) -> list[Interval]:
    """Returns the intervals without a quorum, and those in which the client's gateway was down."""
    restarts = [call for call in history.get_calls("gateway_restart") if call.client == client]
    return history.write_outages + [Interval(call.start_ms, call.end_ms) for call in restarts]


def is_during_outage(history: History, call: Call) -> bool:
    # The recorder notices a gateway's exit slightly after its requests do.
    end_ms = call.end_ms + 1000
    outages = get_app_outages(history, call.client)
    return any(outage.overlaps_range(call.start_ms, end_ms) for outage in outages)


def group_writes(history: History) -> dict[str, list[Call]]:
    writes: dict[str, list[Call]] = defaultdict(list)
    for write in history.writes:
        writes[write.app_id].append(write)
    return writes


def get_drain_limit_ms(outages: list[Interval], time_ms: int) -> int:
    """Returns when the backlog of the outages before `time_ms` has drained at twice the load."""
    limit_ms = 0
    for outage in sorted(outages, key=lambda outage: outage.start_ms):
        if outage.start_ms <= time_ms:
            limit_ms = max(limit_ms, outage.start_ms) + 2 * (outage.end_ms - outage.start_ms)
    return limit_ms


def measure_writes(history: History) -> Iterator[tuple[Call, int, bool]]:
    """Yields each write, its latency, and whether an outage delayed it.

    Latency counts from the scheduled time. For a write in an outage, or in the backlog after one,
    it counts from the end of the outage or of the preceding write, whichever is later. A backlog
    ends at the latest at its `get_drain_limit_ms`.
    """
    for writes in group_writes(history).values():
        outages = get_app_outages(history, writes[0].client)
        previous_end_ms, is_delayed = 0, False
        for write in writes:
            is_delayed = is_delayed and previous_end_ms > write.scheduled_ms
            start_ms = write.scheduled_ms
            if is_delayed:
                drain_limit_ms = get_drain_limit_ms(outages, write.end_ms)
                start_ms = max(start_ms, min(previous_end_ms, drain_limit_ms))
            for outage in outages:
                if outage.overlaps_range(write.scheduled_ms, write.end_ms):
                    start_ms, is_delayed = max(start_ms, outage.end_ms), True
            yield write, write.end_ms - start_ms, is_delayed
            previous_end_ms = write.end_ms


def check_progress(history: History) -> Iterator[Violation]:
    """Every honest write is certified in time, and none fails while a quorum is up."""
    for write, latency_ms, _ in measure_writes(history):
        if latency_ms > WRITE_LIMIT_MS:
            yield Violation(f"certified after {latency_ms} ms", write)
    certified = {(write.app_id, write.sequence) for write in history.writes}
    for call in history.get_calls(*POSTS):
        if (call.app_id, call.sequence) not in certified:
            certified.add((call.app_id, call.sequence))
            yield Violation("never certified", call)
        elif call.outcome in RETRYABLE_OUTCOMES and not is_during_outage(history, call):
            yield Violation("failed with at most f faulty validators", call)
    for call in history.get_calls(*PROBE_OUTCOMES):
        is_excused = is_during_outage(history, call)
        is_excused |= is_restoring(history, call.app_id, call.start_ms, call.end_ms)
        if call.outcome in RETRYABLE_OUTCOMES and not is_excused:
            yield Violation("no verdict with at most f faulty validators", call)
    for call in history.get_calls("gateway_restart"):
        if call.outcome != "exit_-9":
            yield Violation("the gateway exited without SIGKILL", call)


def is_restoring(history: History, app_id: str, start_ms: int, end_ms: int) -> bool:
    return any(
        call.app_id == app_id and call.start_ms <= end_ms and call.end_ms >= start_ms
        for call in history.get_calls("writer_kill", "takeover")
    )


def measure_resumption(history: History, outage: Interval) -> Iterator[tuple[Call, int]]:
    """Yields each app's first write after `outage`, and its delay.

    Overloading apps start later, and `check_takeovers` times an app that is in a takeover.
    """
    overloading_apps = {call.app_id for call in history.get_calls("overload")}
    for app_id, writes in group_writes(history).items():
        write = next((write for write in writes if write.end_ms >= outage.end_ms), None)
        if (
            write
            and app_id not in overloading_apps
            and not is_restoring(history, app_id, outage.end_ms, write.end_ms)
        ):
            yield write, write.end_ms - outage.end_ms


def check_resumption(history: History) -> Iterator[Violation]:
    """Every app has a new certificate within 5 s of a quorum being back."""
    for outage in history.write_outages:
        for write, delay_ms in measure_resumption(history, outage):
            if delay_ms > RESUMPTION_LIMIT_MS:
                yield Violation(f"resumed {delay_ms} ms after {outage}", write)


def check_retrieval(history: History) -> Iterator[Violation]:
    """Every block reads back, and again after the last injected fault if it is still retained."""
    last_read_ms: dict[str, int] = defaultdict(int)
    for read in history.get_calls(*BLOB_READS):
        if read.outcome == "ok":
            blob_id = history.find_blob_id(read)
            last_read_ms[blob_id] = max(last_read_ms[blob_id], read.start_ms)
    injected_faults = [fault for fault in history.faults if fault.kind != LOST_MACHINE_KIND]
    faults_end_ms = max((fault.end_ms for fault in injected_faults), default=0)
    run_end_ms = max([faults_end_ms, *(write.end_ms for write in history.writes)])
    other_posts = history.get_calls(
        "overload_state", "switchover_post", "granted_post", "delegated_post", *OCCASIONAL_POSTS
    )
    for write in *history.writes, *filter(history.get_certificate, other_posts):
        blob_id = history.certificates[write.artifact].blob_id
        if last_read_ms[blob_id] < write.end_ms:
            yield Violation("never read back", write)
        elif history.blob_expiry_ms[blob_id] > run_end_ms + FINAL_READ_MARGIN_MS and (
            last_read_ms[blob_id] < faults_end_ms
        ):
            yield Violation("not read back after the last fault", write)


def check_read_availability(history: History) -> Iterator[Violation]:
    """While at most f validators are faulty, no read is refused. An expired id may time out."""
    lookups = "get_head", "get_state", "get_range_proof", "replay", "availability"
    for read in history.get_calls(*BLOB_READS, *lookups):
        if any(
            outage.overlaps_range(read.start_ms, read.end_ms) for outage in history.read_outages
        ):
            continue
        if read.outcome == "pending" or ": pending: " in read.detail:
            # The command line gives a pending state the exit code of an unavailable one.
            if not may_be_pending(history, read.app_id, read.end_ms, None):
                yield Violation("a state stayed pending", read)
        elif read.operation == "availability":
            if not is_audit_correct(history, read):
                yield Violation("the audit has a finding that is not permitted", read)
        elif read.outcome == "overloaded":
            yield Violation("refused at the nominal load", read)
        elif read.outcome in ("unavailable", "connection_error"):
            # An id has no timestamp, so after expiry it needs a quorum's denials.
            expiry_ms = history.blob_expiry_ms.get(history.find_blob_id(read), 0)
            if read.operation != "get_blob" or read.end_ms < expiry_ms:
                yield Violation("unavailable with at most f faulty validators", read)


def check_replays(history: History) -> Iterator[Violation]:
    """The replay of an honest app's chain has no finding, and exports every retained block."""
    for call in history.get_calls("replay"):
        if call.app_id not in history.honest_apps or call.outcome == "unavailable":
            continue
        if call.outcome not in ("ok", "expired"):
            yield Violation("the replay failed", call)
            continue
        sequences = range(max(0, call.sequence - REPLAY_BLOCK_COUNT + 1), call.sequence + 1)
        missing_sequences = sorted(set(sequences) - history.get_replayed_sequences(call))
        if bool(missing_sequences) != (call.outcome == "expired"):
            yield Violation(f"the outcome contradicts the gaps {missing_sequences}", call)
        for sequence in missing_sequences:
            write = history.state_calls.get((call.app_id, sequence))
            if write and call.end_ms < history.get_expiry_ms(write) - CLOCK_ERROR_MS:
                yield Violation(f"the retained sequence {sequence} was not exported", call)


def find_recovery_time(history: History, index: int, after_ms: int) -> int:
    """A validator stays `ready` while it misses writes, so its repair backlog must be empty too."""
    ready_ms = find_state_time(history.statuses, index, after_ms, "R")
    backlogs = history.get_calls("backlog")
    if backlogs and backlogs[0].start_ms < after_ms:
        return max(ready_ms, find_state_time(backlogs, index, after_ms, "R"))
    return ready_ms


def measure_recoveries(history: History) -> Iterator[tuple[Fault, int, int]]:
    """Yields each fault, validator and time from the fault's end to its recovery.

    A recovery is left out if the validator becomes Byzantine or loses its machine while the
    recovery is unfinished and within its limit. The lost machine has a recovery of its own.
    """
    for fault in history.faults:
        for index in fault.validators:
            recovery_ms = find_recovery_time(history, index, fault.end_ms)
            cutoff_ms = min(recovery_ms, fault.end_ms + RECOVERY_LIMIT_MS)
            is_machine_lost = any(
                loss.start_ms <= cutoff_ms and loss.end_ms > fault.end_ms
                for loss in history.get_fault_intervals(index, {LOST_MACHINE_KIND})
            )
            if not is_machine_lost and index not in history.get_byzantine_validators(cutoff_ms):
                yield fault, index, recovery_ms - fault.end_ms


def check_uptime(history: History) -> Iterator[Violation]:
    """Outside its logged faults, every validator answers `status`: it neither exits nor stalls."""
    kinds = {fault.kind for fault in history.faults}
    for index in range(history.network.validator_count):
        intervals = history.get_fault_intervals(index, kinds)
        failures: list[Call] = []
        # The last entry ends a series of failures that lasts to the end of the record.
        for status in *history.statuses, None:
            if (
                status
                and status.detail[index] == "-"
                and not any(
                    item.overlaps_range(status.start_ms, status.end_ms) for item in intervals
                )
            ):
                failures.append(status)
            elif failures:
                duration_ms = failures[-1].end_ms - failures[0].start_ms
                if duration_ms > UNREACHABLE_LIMIT_MS:
                    message = f"validator {index} was unreachable for {duration_ms} ms"
                    yield Violation(message, failures[0])
                failures = []


def check_readiness(history: History) -> Iterator[Violation]:
    """An honest validator leaves `ready` only by a restart, or to repair a bit flip."""
    for index in range(history.network.validator_count):
        restarts = history.get_fault_intervals(index, RESTART_KINDS)
        # A read or the scrub finds a damaged record at any time before its deletion.
        damages = [
            Interval(item.start_ms, item.end_ms + int(MAX_DAMAGE_AGE * history.retention_ms))
            for item in history.get_fault_intervals(index, {BIT_FLIP_KIND})
        ]
        answers = [status for status in history.statuses if status.detail[index] != "-"]
        for earlier, later in pairwise(answers):
            if earlier.detail[index] != "R" or later.detail[index] == "R":
                continue
            if index in history.get_byzantine_validators(later.end_ms):
                break
            if any(item.overlaps_range(earlier.start_ms, later.end_ms) for item in restarts):
                continue
            ready_ms = find_state_time(history.statuses, index, later.start_ms, "R")
            if not any(item.overlaps_range(earlier.start_ms, later.end_ms) for item in damages):
                yield Violation(f"validator {index} left `ready` without a restart", later)
            elif ready_ms - later.start_ms > RECOVERY_LIMIT_MS:
                yield Violation(f"validator {index} was late after a bit flip", later)


def check_early_readiness(history: History) -> Iterator[Violation]:
    """After a disk loss, a validator claims to vote or to be `ready` only after its abstention."""
    for fault in history.faults:
        if fault.kind not in DISK_LOSS_KINDS:
            continue
        earliest_ms = fault.undo_ms + history.network.abstention_ms - CLOCK_ERROR_MS
        for index in set(fault.validators) - history.get_byzantine_validators(earliest_ms):
            if find_state_time(history.statuses, index, fault.end_ms, "rR") < earliest_ms:
                yield Violation(f"validator {index} left `catching_up` too early after {fault}")


def check_disk_space(history: History) -> Iterator[Violation]:
    """A disk that is sized for the retention fills only by injection, after a refill too."""
    reported_validators = set()
    for call in history.get_calls("full_disk"):
        index = call.validator_index
        is_injected = any(
            interval.overlaps_range(call.start_ms - FULL_DISK_LIMIT_MS, call.end_ms)
            for interval in history.get_fault_intervals(index, {"full_disk"})
        )
        is_honest = index not in history.get_byzantine_validators(call.end_ms)
        if is_honest and not is_injected and index not in reported_validators:
            reported_validators.add(index)
            yield Violation(f"validator {index} filled its disk", call)


def find_lost_validators(history: History, call: Call) -> set[int]:
    """Returns the validators that had not recovered from a lost machine during `call`."""
    return {
        index
        for fault in history.faults
        if fault.kind == LOST_MACHINE_KIND and fault.start_ms <= call.end_ms
        for index in fault.validators
        if find_recovery_time(history, index, fault.end_ms) >= call.start_ms
    }


def check_recovery(history: History) -> Iterator[Violation]:
    """Honest validators return to `ready`, and in the end all of them hold every blob (S11).

    After a machine loss the final audit may be repeated. The last one makes no exception for it.
    """
    for fault, index, delay_ms in measure_recoveries(history):
        if delay_ms > RECOVERY_LIMIT_MS:
            yield Violation(f"validator {index} recovered {delay_ms} ms after {fault}")
    audits = history.get_calls("final_availability")
    if not history.statuses or not audits:
        yield Violation("the record lacks a status or final_availability call")
        return
    honest_validators = set(range(history.network.validator_count))
    honest_validators -= history.get_byzantine_validators(history.statuses[-1].end_ms)
    for poll in history.statuses[-1], *history.get_calls("backlog")[-1:]:
        for index, letter in enumerate(poll.detail):
            if letter != "R" and index in honest_validators:
                yield Violation(f"validator {index} has not recovered at the end", poll)
    for audit in audits:
        lost_validators = set() if audit is audits[-1] else find_lost_validators(history, audit)
        holder_count = len(honest_validators - lost_validators)
        if (
            not is_audit_correct(history, audit)
            or json.loads(audit.detail)["min_holder_count"] < holder_count
        ):
            yield Violation(f"expected at least {holder_count} holders of every blob", audit)
