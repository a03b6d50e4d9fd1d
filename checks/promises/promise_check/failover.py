"""An honest app whose gateway is killed during a write, and restarts or has a standby take over."""

import itertools
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import dataclass, replace

from .gateway import Gateway
from .network import Network
from .records import Call, CallLog, get_time_ms, sleep_until
from .relay import Relay
from .writer import DRAIN_TIMEOUT_MS, RETRY_DELAY_SECONDS, Writer

# An app signs its first states as replacements, which could cause no equivocation finding.
INITIAL_REPLACEMENT_COUNT = 128
INITIAL_CONCURRENCY = 8
BLOCKS_BETWEEN_KILLS = 5
LOST_WINDOW_SIZES = (1, 4)
# The round trips that reach every validator. The next one is cut off: the prepared intent, the
# signed header or the certificate. Beside a faulty validator, the confirmed intent comes second.
PERMITTED_ROUND_TRIPS = (0, 1, 2)
# Whether the standby takes over. The length is coprime with those of the other cycles.
FAILOVER_CYCLE = (True, False, True, True, False, True, False)
# How long the gateway may send before it is killed, unless its writes are acknowledged earlier.
UPLOAD_SECONDS = 0.5
# The last kill leaves this much of the load for its recovery.
FINAL_MARGIN_MS = 15_000


@dataclass
class FailoverApp:
    """Both gateways of `relays` hold only this app, and `writer.gateway` is the active one."""

    writer: Writer
    relays: dict[Gateway, Relay]
    network: Network
    log: CallLog

    def post_blocks(self) -> None:
        self.writer.get_active_writer = lambda: self.writer
        if not self._post_initial_replacements():
            return
        count, bound = self.network.validator_count, self.network.fault_bound
        data_count = count - 2 * bound
        holder_counts = itertools.cycle([1, data_count - 1, data_count, count - bound, count])
        round_trip_counts = itertools.cycle(PERMITTED_ROUND_TRIPS)
        failovers = itertools.cycle(FAILOVER_CYCLE)
        for holder_count, window_size in zip(holder_counts, itertools.cycle(LOST_WINDOW_SIZES)):
            sequence = self.writer.post_blocks(BLOCKS_BETWEEN_KILLS)
            if sequence is None or get_time_ms() > self.writer.end_ms - FINAL_MARGIN_MS:
                return
            sequences = range(sequence, sequence + window_size)
            self.relays[self.writer.gateway].permitted_round_trips = next(round_trip_counts)
            if not self._kill_writer(sequences, holder_count, next(failovers)):
                return
            self.writer = replace(
                self.writer, first_sequence=sequences.stop, start_ms=get_time_ms()
            )

    def _post_initial_replacements(self) -> bool:
        """Returns whether all of them were certified."""
        writer, sequences = self.writer, range(INITIAL_REPLACEMENT_COUNT)
        sleep_until(writer.start_ms)
        with ThreadPoolExecutor(INITIAL_CONCURRENCY) as pool:
            results = list(pool.map(lambda item: writer.post_block(item, get_time_ms()), sequences))
        self.writer = replace(writer, first_sequence=sequences.stop, start_ms=get_time_ms())
        return all(results)

    def _kill_writer(self, sequences: range, holder_count: int, is_failover: bool) -> bool:
        """Logs a `writer_kill` until a gateway is available, and a `takeover` from then on.

        The `size` of both is `holder_count`. Returns whether all `sequences` have a state.
        """
        writer, indexes = self.writer, range(self.network.validator_count)
        gateway, relay = writer.gateway, self.relays[writer.gateway]
        kill = Call("writer_kill", app_id=writer.app_id, sequence=sequences[0], size=holder_count)
        kill.detail, kill.start_ms = "failover" if is_failover else "restart", get_time_ms()
        relay.reachable_indexes = random.sample(indexes, holder_count)
        with ThreadPoolExecutor(len(sequences)) as pool:
            posts = [pool.submit(self._send_block, "lost_post", item, 0) for item in sequences]
            wait(posts, UPLOAD_SECONDS)
            gateway.stop_process(signal.SIGKILL)
        threading.Thread(target=writer.reader.read_head, args=(writer.app_id,), daemon=True).start()
        relay.reachable_indexes = indexes
        if is_failover:
            (standby,) = self.relays.keys() - {gateway}
            self.writer = replace(writer, gateway=standby)
        else:
            gateway.start_process()
        self.log.append_call(kill)
        takeover = replace(kill, operation="takeover", start_ms=kill.end_ms, end_ms=0)
        is_recovered = all(self._recover_sequence(sequence) for sequence in sequences)
        takeover.outcome = "ok" if is_recovered else "blocked"
        self.log.append_call(takeover)
        if is_failover:
            gateway.start_process()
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
        return writer.send_block(*writer.create_block(operation, sequence, get_time_ms()))
