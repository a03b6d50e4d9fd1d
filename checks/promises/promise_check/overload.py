"""An honest app that offers more than its request quota, and then one block a second."""

import itertools
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, replace

from .records import Call, CallLog, generate_state_root, get_time_ms, sleep_until
from .writer import PERIOD_MS, Writer

# The offered rate of the two-call flow, in units of what the quota permits.
OVERLOAD_FACTOR = 4
# The most consecutive sequences that docs/gateway.md permits in flight.
WINDOW_SIZE = 64
MAX_BLOB_THREAD_COUNT = 1024
LATER_BLOCK_COUNT = 10


@dataclass
class OverloadApp:
    """The overload lasts from `writer.start_ms` to `writer.end_ms`."""

    writer: Writer
    requests_per_second: int
    log: CallLog

    def post_blocks(self) -> None:
        """Logs an `overload` call whose `size` is the blocks a second that the quota permits."""
        writer = self.writer
        block_rate = self.requests_per_second // (2 if writer.is_two_step else 1)
        phase = Call("overload", app_id=writer.app_id, size=block_rate)
        phase.start_ms, phase.end_ms = writer.start_ms, writer.end_ms
        self.log.append_call(phase)
        self._sequences = itertools.count()
        sleep_until(writer.start_ms)
        with ThreadPoolExecutor(WINDOW_SIZE) as state_pool:
            if writer.is_two_step:
                tasks = self._offer_blobs(OVERLOAD_FACTOR * block_rate, state_pool)
            else:
                tasks = [state_pool.submit(self._keep_block_in_flight) for _ in range(WINDOW_SIZE)]
        for task in tasks:
            task.result()
        start_ms = get_time_ms()
        end_ms = start_ms + LATER_BLOCK_COUNT * PERIOD_MS
        sequence = next(self._sequences)
        replace(writer, first_sequence=sequence, start_ms=start_ms, end_ms=end_ms).post_blocks()

    def _keep_block_in_flight(self) -> None:
        writer = self.writer
        while (now_ms := get_time_ms()) < writer.end_ms:
            writer.retry_block(
                *writer.create_block("overload_state", next(self._sequences), now_ms)
            )

    def _offer_blobs(self, rate: int, state_pool: ThreadPoolExecutor) -> list[Future[None]]:
        """Open loop. A refused blob is not retried, and a certified one gets the next sequence."""
        writer, state_tasks = self.writer, []

        def post_blob(index: int, scheduled_ms: int) -> None:
            call, block = writer.create_block("overload_blob", index, scheduled_ms)
            call.sequence, call.state_root = -1, ""
            writer.gateway.send_request(call, "PUT", f"/v1/apps/{writer.app_id}/blobs", block)
            if call.artifact:
                state_tasks.append(state_pool.submit(self._post_state, call))

        with ThreadPoolExecutor(MAX_BLOB_THREAD_COUNT) as blob_pool:
            blob_tasks = []
            for index in range((writer.end_ms - writer.start_ms) * rate // 1000):
                scheduled_ms = writer.start_ms + index * 1000 // rate
                sleep_until(scheduled_ms)
                blob_tasks.append(blob_pool.submit(post_blob, index, scheduled_ms))
        return blob_tasks + state_tasks

    def _post_state(self, blob_call: Call) -> None:
        call = replace(blob_call, operation="overload_state", artifact="")
        call.sequence = next(self._sequences)
        call.state_root = generate_state_root(call.app_id, call.sequence)
        self.writer.schedule_reads(call, self.writer.post_state(call, blob_call.artifact))
