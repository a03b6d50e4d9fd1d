"""An honest app that moves between two running gateways, with writes in flight too."""

import itertools
import math
import os
import random
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from .records import ARRIVAL_MARGIN_MS, SYNCHRONIZATION_DELAY_MS, Call, get_time_ms, sleep_until
from .writer import DRAIN_TIMEOUT_MS, PERIOD_MS, RETRY_DELAY_SECONDS, Writer

WINDOW_SIZE = 4
# The delay of the standby's call is log-uniform, so it hits every step of a write at any load.
MAX_RACE_DELAY_MS = 200
# The offset of the state root in a state certificate file, in hex.
STATE_ROOT_RANGE = slice(2 * 145, 2 * 177)
# Within the 10 s by which two correct clocks may differ.
GATEWAY_CLOCK_OFFSET_SECONDS = -8
FAKETIME_LIBRARY = "/usr/$LIB/faketime/libfaketimeMT.so.1"


def create_skew_prefix() -> list[str]:
    """Returns a prefix that gives a command a wrong clock. `faketime` itself would fork."""
    prefix = ["env", f"LD_PRELOAD={os.environ.get('FAKETIME_LIBRARY', FAKETIME_LIBRARY)}"]
    prefix += [f"FAKETIME={GATEWAY_CLOCK_OFFSET_SECONDS}", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    start_seconds = int(time.time())
    if int(subprocess.check_output([*prefix, "date", "+%s"])) >= start_seconds:
        raise RuntimeError(f"{prefix} does not change the clock: install libfaketime")
    return prefix


def draw_race_delay_ms() -> float:
    return math.pow(MAX_RACE_DELAY_MS, random.random()) - 1


@dataclass
class SwitchoverApp:
    """Each writer has its own gateway. Blocks have `previous_state_root` unless stated."""

    active: Writer
    standby: Writer
    _next_sequence: int = 0
    _state_root: str = ""
    _pool: ThreadPoolExecutor = field(default_factory=lambda: ThreadPoolExecutor(WINDOW_SIZE))

    def post_blocks(self) -> None:
        """Stops early if a call fails until the drain timeout, which the checker reports."""
        sleep_until(self.active.start_ms)
        steps = self._switch_idle, self._race_block, self._race_synchronize, self._fence_window
        for step in itertools.cycle(steps):
            if not self._post_next_block() or get_time_ms() >= self.active.end_ms:
                return
            time.sleep(PERIOD_MS / 1000)
            if not step():
                return
            self.active, self.standby = self.standby, self.active

    def _create_block(self, operation: str) -> tuple[Call, bytes]:
        return self.active.create_unique_block(operation, self._next_sequence, self._state_root)

    def _post_next_block(self, *writers: Writer) -> bool:
        """Posts one block through each of `writers` in turn, or through the active one."""
        call, block = self._create_block("switchover_post")
        self._next_sequence, self._state_root = call.sequence + 1, call.state_root
        for writer in writers or [self.active]:
            call.scheduled_ms = get_time_ms()
            if not writer.retry_block(call, block):
                return False
        return True

    def _switch_idle(self) -> bool:
        """Repeats a block on the previous gateway, which then gets one with an outdated root."""
        outdated_root = self._state_root
        if not self._post_next_block(self.standby, self.active):
            return False
        call, block = self._create_block("stale_post")
        call.previous_state_root = outdated_root
        return self.active.send_block(call, block).outcome == "wrong_predecessor" or self._resume()

    def _create_window(self) -> list[tuple[Call, bytes]]:
        window = [self._create_block("contested_post")]
        for sequence in range(self._next_sequence + 1, self._next_sequence + WINDOW_SIZE):
            root = window[-1][0].state_root
            window.append(self.active.create_unique_block("contested_post", sequence, root))
        return window

    def _race_window(self, standby_call: Callable[[], object]) -> bool:
        posts = [self._pool.submit(self.active.send_block, *item) for item in self._create_window()]
        time.sleep(draw_race_delay_ms() / 1000)
        standby_call()
        for post in posts:
            post.result()
        return self._resume()

    def _race_block(self) -> bool:
        rival = self._create_block("contested_post")
        return self._race_window(lambda: self.standby.send_block(*rival))

    def _race_synchronize(self) -> bool:
        """The window starts shortly before the end of the call's initial delay."""
        with ThreadPoolExecutor(1) as pool:
            call = pool.submit(self._synchronize, "contested_synchronize")
            time.sleep((SYNCHRONIZATION_DELAY_MS - draw_race_delay_ms()) / 1000)
            return self._race_window(call.result)

    def _fence_window(self) -> bool:
        """Blocks wait for a missing sequence during the standby's `synchronize`.

        They have no precondition, and other blocks then give each of them a predecessor in turn.
        """
        window = self._create_window()
        fenced = [
            self.active.create_unique_block("contested_post", call.sequence)
            for call, _ in window[1:]
        ]
        posts = [self._pool.submit(self.active.send_block, *item) for item in fenced]
        # The gateway accepts connections in order, so the response follows the posts' arrival.
        time.sleep(ARRIVAL_MARGIN_MS / 1000)
        self.active.gateway.is_healthy()
        time.sleep(0.1)
        self._synchronize("synchronize")
        for call, block in window:
            call.scheduled_ms = get_time_ms()
            if self.active.send_block(call, block).outcome != "ok":
                break
        for post in posts:
            post.result()
        return self._resume()

    def _synchronize(self, operation: str, scheduled_ms: int = 0) -> Call:
        call = Call(operation, app_id=self.standby.app_id)
        call.scheduled_ms = scheduled_ms or get_time_ms()
        route = f"/v1/apps/{call.app_id}/synchronize"
        return self.standby.gateway.send_request(call, "POST", route)

    def _retry_call(self, send_call: Callable[[], Call]) -> Call:
        while (call := send_call()).outcome != "ok":
            if get_time_ms() > self.active.end_ms + DRAIN_TIMEOUT_MS:
                break
            time.sleep(RETRY_DELAY_SECONDS)
        return call

    def _resume(self) -> bool:
        """Does what docs/gateway.md asks of a restarted app: synchronize, and read the blocks."""
        writer, now_ms = self.standby, get_time_ms()
        result = self._retry_call(lambda: self._synchronize("synchronize", now_ms))
        while self._next_sequence < result.sequence:
            read = self._retry_call(
                lambda: writer.reader.read_block(writer.app_id, self._next_sequence)
            )
            if read.outcome != "ok":
                return False
            writer.schedule_reads(read, read.artifact)
            self._next_sequence += 1
            self._state_root = read.artifact[STATE_ROOT_RANGE]
        return result.outcome == "ok"
