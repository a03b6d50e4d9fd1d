"""An honest app that keeps delegating to new writer keys, while its gateway keeps running."""

import itertools
import json
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

from .observer import Observer
from .records import Call, get_time_ms, sleep_until
from .writer import DRAIN_TIMEOUT_MS, PERIOD_MS, Writer

BLOCKS_BETWEEN_DELEGATIONS = 10
MAX_HANDOVER_PAUSE_SECONDS = 0.05
# A gateway starts a scan of its app directories every 2 s. The rest is for the scan itself.
KEY_RELOAD_SECONDS = 2.5


@dataclass
class DelegatingApp:
    """The gateway holds `writer_directory`, which starts as a copy of `app_directory`."""

    writer: Writer
    owner: Observer
    app_directory: Path
    writer_directory: Path
    _next_sequence: int = 0
    # The block at `_next_sequence` whose outcome is unknown, which the app repeats.
    _unacknowledged: tuple[Call, bytes] | None = None

    def post_blocks(self) -> None:
        """Ends with certified blocks, unless a call fails until the drain timeout."""
        sleep_until(self.writer.start_ms)
        for has_writes_in_flight in itertools.cycle([True, False]):
            is_posted = self._post_delegated_blocks()
            remaining_ms = self.writer.end_ms - get_time_ms()
            if not is_posted or remaining_ms < BLOCKS_BETWEEN_DELEGATIONS * PERIOD_MS:
                return
            if not self._replace_key(has_writes_in_flight):
                return

    def _post_delegated_blocks(self) -> bool:
        for _ in range(BLOCKS_BETWEEN_DELEGATIONS):
            call, block = self._unacknowledged or self._create_block("delegated_post")
            call = replace(call, operation="delegated_post", scheduled_ms=get_time_ms())
            if not self.writer.retry_block(call, block):
                return False
            self._next_sequence, self._unacknowledged = call.sequence + 1, None
            sleep_until(call.scheduled_ms + PERIOD_MS)
        return True

    def _create_block(self, operation: str) -> tuple[Call, bytes]:
        return self.writer.create_unique_block(operation, self._next_sequence)

    def _replace_key(self, has_writes_in_flight: bool) -> bool:
        """Follows the runbook for a leaked writer key. The running gateway plays the thief."""
        writer, directory = self.writer, self.writer_directory.with_name("next-writer")
        keygen = Call("keygen")
        output = self.owner.run_command(keygen, "keygen", "writer", f"--app-dir={directory}")
        if keygen.outcome != "ok":
            raise RuntimeError(f"`keygen writer` failed: {keygen.detail}")
        shutil.copy(self.app_directory / "grant.toml", directory)
        arguments = ["app", "delegate", f"--app-key={self.app_directory}/app.key"]
        arguments.append(f"--writer-key={json.loads(output)['writer_key']}")
        arguments.append(f"--output={directory}/delegation.toml")
        with ThreadPoolExecutor(1) as pool:
            delegation = pool.submit(self._retry_command, "delegate", *arguments)
            while has_writes_in_flight and not delegation.done() and not self._unacknowledged:
                time.sleep(random.uniform(0, MAX_HANDOVER_PAUSE_SECONDS))
                call, block = self._create_block("handover_post")
                if writer.send_block(call, block).artifact:
                    self._next_sequence += 1
                else:
                    self._unacknowledged = call, block
        if not delegation.result():
            return False
        result = self._retry_command("inherit", "synchronize", f"--app-dir={directory}")
        if not result:
            return False
        next_sequence = json.loads(result)["next_sequence"]
        writer.send_block(*writer.create_unique_block("ended_key_post", next_sequence))
        for name in "writer.key", "delegation.toml":
            (directory / name).rename(self.writer_directory / name)
        (self.writer_directory / "app.key").unlink(missing_ok=True)
        shutil.rmtree(directory)
        time.sleep(KEY_RELOAD_SECONDS)
        return True

    def _retry_command(self, operation: str, *arguments: str) -> str | None:
        call = Call(operation, app_id=self.writer.app_id)
        return self.owner.retry_command(call, self.writer.end_ms + DRAIN_TIMEOUT_MS, *arguments)
