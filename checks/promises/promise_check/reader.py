"""Reads blocks back through a read-only gateway, at ages that span the retention."""

import heapq
import random
import threading
import time
from dataclasses import dataclass, field, replace

from .gateway import Gateway
from .records import RETRYABLE_OUTCOMES, Call, get_time_ms, hash_content

THREAD_COUNT = 32
RETRY_DELAY_MS = 500
# The probability of each read of a block, and the range of its age in units of the retention.
READ_AGES = [(1.0, 0.5, 0.75), (0.1, 0.0, 0.0), (0.02, 0.95, 1.02), (0.02, 1.02, 1.6)]
RANGE_PROOF_PROBABILITY = 0.01
MAX_RANGE_PROOF_AGE = 1.1
# A range's length is log-uniform, up to two fragments of a nominal block.
MAX_RANGE_LENGTH = 32 * 1024


@dataclass(order=True)
class ScheduledRead:
    due_ms: int
    retry_until_ms: int
    call: Call = field(compare=False)


def get_route(call: Call) -> str:
    block_route = f"/v1/apps/{call.app_id}/blocks/{call.sequence}"
    return {
        "get_block": block_route,
        "get_range_proof": f"{block_route}/range-proof?offset={call.offset}&length={call.size}",
        "get_state": f"/v1/apps/{call.app_id}/states/{call.sequence}",
        "get_head": f"/v1/apps/{call.app_id}/head",
        "get_blob": f"/v1/blobs/{call.blob_id}",
        "get_proof": f"/v1/blobs/{call.blob_id}/proof",
    }[call.operation]


class Reader:
    def __init__(self, gateway: Gateway, retention_ms: int) -> None:
        self._gateway = gateway
        self._retention_ms = retention_ms
        self._lock = threading.Lock()
        self._queue: list[ScheduledRead] = []
        self._final_reads: list[ScheduledRead] = []
        self._active_count = 0
        self._proven_blob_ids: set[str] = set()
        for _ in range(THREAD_COUNT):
            threading.Thread(target=self._run_reads, daemon=True).start()

    def schedule_reads(self, app_id: str, sequence: int, blob_id: str, timestamp_ms: int) -> None:
        by_sequence = Call("get_block", app_id=app_id, sequence=sequence)
        by_blob_id = Call("get_blob", blob_id=blob_id)
        expiry_ms = timestamp_ms + self._retention_ms
        with self._lock:
            self._final_reads.append(ScheduledRead(timestamp_ms, expiry_ms, by_sequence))
            for probability, min_age, max_age in READ_AGES:
                if random.random() < probability:
                    age_ms = int(random.uniform(min_age, max_age) * self._retention_ms)
                    call = by_blob_id if random.random() < 0.3 else by_sequence
                    read = ScheduledRead(timestamp_ms + age_ms, expiry_ms, call)
                    heapq.heappush(self._queue, read)

    def sample_range_proof(self, app_id: str, sequence: int, block: bytes) -> None:
        """Schedules a proof of a few blocks. Its `content_hash` is that of the posted range."""
        if random.random() >= RANGE_PROOF_PROBABILITY:
            return
        length = int(min(len(block), MAX_RANGE_LENGTH) ** random.random())
        offset = random.randint(0, len(block) - length)
        call = Call("get_range_proof", app_id=app_id, sequence=sequence, offset=offset, size=length)
        call.content_hash = hash_content(block[offset : offset + length])
        now_ms = get_time_ms()
        due_ms = now_ms + int(random.uniform(0, MAX_RANGE_PROOF_AGE) * self._retention_ms)
        with self._lock:
            heapq.heappush(self._queue, ScheduledRead(due_ms, now_ms + self._retention_ms, call))

    def read_all_unexpired(self) -> None:
        """Replaces the scheduled reads by one of every unexpired block, the oldest first."""
        with self._lock:
            now_ms = get_time_ms()
            self._queue = sorted(read for read in self._final_reads if read.retry_until_ms > now_ms)
        while True:
            time.sleep(0.1)
            with self._lock:
                if not self._queue and not self._active_count:
                    return

    def _run_reads(self) -> None:
        while True:
            with self._lock:
                is_due = bool(self._queue) and self._queue[0].due_ms <= get_time_ms()
                read = heapq.heappop(self._queue) if is_due else None
                self._active_count += is_due
            if read is None:
                time.sleep(random.uniform(0.05, 0.15))
                continue
            if read.due_ms < read.retry_until_ms:
                self._attempt_read(read)
            else:
                # A read of an expired id may last the gateway's whole timeout. In this thread it
                # would delay the reads of retained blocks until those had expired too.
                threading.Thread(target=self._attempt_read, args=(read,), daemon=True).start()

    def _attempt_read(self, read: ScheduledRead) -> None:
        result = self._send_read(replace(read.call))
        with self._lock:
            self._active_count -= 1
            if result.outcome in RETRYABLE_OUTCOMES and result.end_ms < read.retry_until_ms:
                retry = replace(read, due_ms=result.end_ms + RETRY_DELAY_MS)
                heapq.heappush(self._queue, retry)

    def _send_read(self, call: Call) -> Call:
        self._gateway.send_request(call, "GET", get_route(call))
        if call.outcome == "invalid_encoding" and call.blob_id not in self._proven_blob_ids:
            proof_call = Call("get_proof", blob_id=call.blob_id)
            if self._gateway.send_request(proof_call, "GET", get_route(proof_call)).artifact:
                self._proven_blob_ids.add(call.blob_id)
            if call.operation == "get_block":
                range_call = Call("get_range_proof", app_id=call.app_id, sequence=call.sequence)
                range_call.size = 1
                self._gateway.send_request(range_call, "GET", get_route(range_call))
        return call

    def read_block(self, app_id: str, sequence: int) -> Call:
        return self._send_read(Call("get_block", app_id=app_id, sequence=sequence))

    def read_head(self, app_id: str) -> None:
        """Starts in a later millisecond than the caller's last call, so their order is recorded."""
        time.sleep(0.001)
        self._send_read(Call("get_head", app_id=app_id))

    def sample_apps(self, app_ids: list[str], end_ms: int) -> None:
        """Reads apps of other hosts: a head, a block near it, and sometimes a future state."""
        while app_ids and get_time_ms() < end_ms:
            app_id = random.choice(app_ids)
            head = self._send_read(Call("get_head", app_id=app_id))
            if head.artifact:
                # The sequence follows the file header, the subject's kind and the app id.
                sequence = int.from_bytes(bytes.fromhex(head.artifact)[73:81], "little")
                earlier_sequence = random.randint(max(0, sequence - 20), sequence)
                self._send_read(Call("get_block", app_id=app_id, sequence=earlier_sequence))
                future_sequence = sequence + random.choice([1, 1, 1_000_000])
                self._send_read(Call("get_state", app_id=app_id, sequence=future_sequence))
            time.sleep(0.5)
