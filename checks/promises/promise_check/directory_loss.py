"""An honest app whose gateway is killed during a write, and restored from its key and grant."""

import itertools
import random
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import dataclass, replace
from pathlib import Path

from .network import Network
from .records import Call, CallLog, get_time_ms
from .relay import Relay
from .writer import DRAIN_TIMEOUT_MS, RETRY_DELAY_SECONDS, Writer

BLOCKS_BETWEEN_LOSSES = 5
LOST_WINDOW_SIZES = (1, 4)
# The round trips that reach every validator, so that the blob, the intent or the header is cut off.
PERMITTED_ROUND_TRIPS = (0, 1, 2)
# How long the gateway may send before it is killed, unless its writes are acknowledged earlier.
UPLOAD_SECONDS = 0.5
# The last loss leaves this much of the load for its recovery.
FINAL_MARGIN_MS = 15_000


@dataclass
class DirectoryLossApp:
    """`writer.gateway` holds only this app, in `app_directory`, and connects through `relay`."""

    writer: Writer
    relay: Relay
    network: Network
    original_directory: Path
    app_directory: Path
    log: CallLog

    def post_blocks(self) -> None:
        count, bound = self.network.validator_count, self.network.fault_bound
        data_count = count - 2 * bound
        holder_counts = itertools.cycle([1, data_count - 1, data_count, count - bound, count])
        writer = self.writer
        round_trip_counts = itertools.cycle(PERMITTED_ROUND_TRIPS)
        for holder_count, window_size in zip(holder_counts, itertools.cycle(LOST_WINDOW_SIZES)):
            sequence = writer.post_blocks(BLOCKS_BETWEEN_LOSSES)
            if sequence is None or get_time_ms() > writer.end_ms - FINAL_MARGIN_MS:
                return
            sequences = range(sequence, sequence + window_size)
            self.relay.permitted_round_trips = next(round_trip_counts)
            if not self._lose_directory(sequences, holder_count):
                return
            writer = replace(writer, first_sequence=sequences.stop, start_ms=get_time_ms())

    def _lose_directory(self, sequences: range, holder_count: int) -> bool:
        """Logs a `directory_loss` until the restart, and a `directory_recovery` from then on.

        The `size` of both is `holder_count`. Returns whether all `sequences` have a state.
        """
        writer, indexes = self.writer, range(self.network.validator_count)
        loss = Call("directory_loss", app_id=writer.app_id, sequence=sequences[0])
        loss.size, loss.start_ms = holder_count, get_time_ms()
        self.relay.reachable_indexes = random.sample(indexes, holder_count)
        with ThreadPoolExecutor(len(sequences)) as pool:
            posts = [pool.submit(self._send_block, "lost_post", item, 0) for item in sequences]
            wait(posts, UPLOAD_SECONDS)
            writer.gateway.stop_process(signal.SIGKILL)
        threading.Thread(target=writer.reader.read_head, args=(writer.app_id,), daemon=True).start()
        self.relay.reachable_indexes = indexes
        shutil.rmtree(self.app_directory)
        shutil.copytree(self.original_directory, self.app_directory)
        writer.gateway.start_process()
        self.log.append_call(loss)
        recovery = replace(loss, operation="directory_recovery", start_ms=loss.end_ms, end_ms=0)
        is_recovered = all(self._recover_sequence(sequence) for sequence in sequences)
        recovery.outcome = "ok" if is_recovered else "blocked"
        self.log.append_call(recovery)
        return is_recovered

    def _recover_sequence(self, sequence: int) -> bool:
        """Posts a block one byte longer than the lost one, and the lost one if that fails.

        Then repeats the certified block as an ordinary write, which is read back like any other.
        """
        for extra_size in itertools.cycle([1, 0]):
            operation = "replacement_post" if extra_size else "restored_post"
            if self._send_block(operation, sequence, extra_size).artifact:
                size = self.writer.block_size + extra_size
                return replace(self.writer, block_size=size).post_block(sequence, get_time_ms())
            if get_time_ms() > self.writer.end_ms + DRAIN_TIMEOUT_MS:
                break
            time.sleep(RETRY_DELAY_SECONDS)
        return False

    def _send_block(self, operation: str, sequence: int, extra_size: int) -> Call:
        writer = replace(self.writer, block_size=self.writer.block_size + extra_size)
        call, block = writer.create_block(operation, sequence, get_time_ms())
        return writer.gateway.send_request(call, "PUT", writer.get_block_route(call), block)
