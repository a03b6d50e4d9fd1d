"""An honest app: one window of blocks a second, each retried until it is certified."""

import json
import os
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace

from .gateway import Gateway
from .reader import Reader
from .records import (
    Call,
    generate_block,
    generate_state_root,
    get_time_ms,
    hash_content,
    sleep_until,
)

PERIOD_MS = 1000
RETRY_DELAY_SECONDS = 0.2
DRAIN_TIMEOUT_MS = 60_000
PROBE_PROBABILITY = 0.02
GAP_DISTANCE = 1_000_000


@dataclass
class Writer:
    """The blocks of a window have consecutive sequences, and are sent at once in random order."""

    gateway: Gateway
    reader: Reader
    app_id: str
    block_size: int
    is_two_step: bool
    start_ms: int
    end_ms: int
    first_sequence: int = 0
    window_size: int = 1
    reads_own_head: bool = False
    # Set if the app changes gateways. A delayed probe goes to the one that is active by then.
    get_active_writer: Callable[[], "Writer"] | None = None

    def post_blocks(self, max_window_count: int | None = None) -> int | None:
        """Returns the next sequence, or `None` if a block was not certified."""
        next_sequence = self.first_sequence
        with ThreadPoolExecutor(self.window_size) as pool:
            for scheduled_ms in range(self.start_ms, self.end_ms, PERIOD_MS)[:max_window_count]:
                sequences = list(range(next_sequence, next_sequence + self.window_size))
                random.shuffle(sequences)
                if not all(pool.map(self.post_block, sequences, [scheduled_ms] * len(sequences))):
                    return None
                next_sequence += self.window_size
                if self.reads_own_head:
                    arguments = (self.app_id,)
                    threading.Thread(
                        target=self.reader.read_head, args=arguments, daemon=True
                    ).start()
        return next_sequence

    def create_block(self, operation: str, sequence: int, scheduled_ms: int) -> tuple[Call, bytes]:
        block = generate_block(self.app_id, sequence, self.block_size)
        call = Call(
            operation,
            app_id=self.app_id,
            sequence=sequence,
            state_root=generate_state_root(self.app_id, sequence),
            content_hash=hash_content(block),
            size=len(block),
            scheduled_ms=scheduled_ms,
        )
        return call, block

    def create_unique_block(
        self, operation: str, sequence: int, previous_state_root: str = ""
    ) -> tuple[Call, bytes]:
        """No other call has this block or state root, so a certified root identifies the call."""
        block = os.urandom(self.block_size)
        call = Call(
            operation,
            app_id=self.app_id,
            sequence=sequence,
            state_root=random.randbytes(32).hex(),
            previous_state_root=previous_state_root,
            content_hash=hash_content(block),
            size=len(block),
            scheduled_ms=get_time_ms(),
        )
        return call, block

    def post_block(self, sequence: int, scheduled_ms: int) -> bool:
        """Returns whether the block was certified."""
        call, block = self.create_block("post_block", sequence, scheduled_ms)
        sleep_until(scheduled_ms)
        if self.is_two_step:
            blob_call = replace(call, operation="post_blob")
            certificate = self.put_until_certified(
                blob_call, f"/v1/apps/{self.app_id}/blobs", block
            )
            state_call = replace(call, operation="post_state")
            certificate = certificate and self.post_state(state_call, certificate)
        else:
            certificate = self.put_until_certified(call, self.get_block_route(call), block)
        self.schedule_reads(call, certificate)
        if certificate:
            self.reader.sample_range_proof(self.app_id, sequence, block)
        if certificate and random.random() < PROBE_PROBABILITY:
            threading.Thread(target=self._send_probe, args=(call, block), daemon=True).start()
        return bool(certificate)

    def schedule_reads(self, call: Call, certificate: str) -> None:
        if content := bytes.fromhex(certificate):
            # Offsets of the blob id and the timestamp in a state certificate file.
            blob_id, timestamp = content[113:145], content[177:185]
            timestamp_ms = int.from_bytes(timestamp, "little")
            self.reader.schedule_reads(self.app_id, call.sequence, blob_id.hex(), timestamp_ms)

    def get_block_route(self, call: Call) -> str:
        route = f"/v1/apps/{self.app_id}/blocks/{call.sequence}?state_root={call.state_root}"
        if call.previous_state_root:
            route += f"&previous_state_root={call.previous_state_root}"
        return route

    def send_block(self, call: Call, block: bytes) -> Call:
        """Makes one attempt."""
        return self.gateway.send_request(replace(call), "PUT", self.get_block_route(call), block)

    def retry_block(self, call: Call, block: bytes) -> bool:
        """Repeats the block until it is certified, and schedules its reads if it was."""
        certificate = self.put_until_certified(call, self.get_block_route(call), block)
        self.schedule_reads(call, certificate)
        return bool(certificate)

    def post_state(self, call: Call, blob_certificate: str) -> str:
        body = json.dumps({"blob_certificate": blob_certificate, "state_root": call.state_root})
        route = f"/v1/apps/{self.app_id}/states/{call.sequence}"
        return self.put_until_certified(call, route, body.encode())

    def put_until_certified(self, call: Call, route: str, body: bytes) -> str:
        """Returns the certificate in hex, or an empty string after the drain timeout."""
        while True:
            result = self.gateway.send_request(replace(call), "PUT", route, body)
            if result.artifact or get_time_ms() > self.end_ms + DRAIN_TIMEOUT_MS:
                return result.artifact
            time.sleep(RETRY_DELAY_SECONDS)

    def _send_probe(self, call: Call, block: bytes) -> None:
        """Repeats a certified write, unchanged or with one parameter changed."""
        other_block = block[::-1]
        other_hash = hash_content(other_block)
        gap_sequence = call.sequence + GAP_DISTANCE
        probe, body = random.choice(
            [
                (replace(call, operation="repeated_post"), block),
                (replace(call, operation="repeated_post"), block),
                (replace(call, operation="conflicting_post", content_hash=other_hash), other_block),
                (replace(call, operation="conflicting_post", state_root="00" * 32), block),
                (replace(call, operation="gap_post", sequence=gap_sequence), block),
            ]
        )
        time.sleep(random.choice([0, 3]))
        writer = self.get_active_writer() if self.get_active_writer else self
        writer.send_block(probe, body)
