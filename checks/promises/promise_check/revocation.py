"""An honest app that the admin revokes and admits again, while its gateway keeps running."""

import itertools
import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

from .admin import Admin
from .records import Call, get_time_ms, sleep_until
from .writer import DRAIN_TIMEOUT_MS, PERIOD_MS, Writer

BLOCKS_BETWEEN_REVOCATIONS = 5
# Whether writes are in flight, and the duration. Such a write's state may be pending until the
# next grant, so that revocation is shorter than the 30 s for which an audit waits.
REVOCATIONS = ((True, 5_000), (False, 45_000), (True, 5_000))
REFUSED_POST_PERIOD_SECONDS = 2
MAX_INTERRUPTED_PAUSE_SECONDS = 0.1


@dataclass
class RevokedApp:
    writer: Writer
    admin: Admin
    grant_file: Path
    _next_sequence: int = 0
    # The block at `_next_sequence` whose outcome is unknown, which the app repeats.
    _unacknowledged: tuple[Call, bytes] | None = None

    def post_blocks(self) -> None:
        """Ends with a grant and certified blocks, unless a call fails until the drain timeout."""
        writer = self.writer
        sleep_until(writer.start_ms)
        for has_writes_in_flight, duration_ms in itertools.cycle(REVOCATIONS):
            if not self._post_granted_blocks() or get_time_ms() + duration_ms >= writer.end_ms:
                return
            if not self.admin.prepare_revocation(writer.app_id, duration_ms):
                continue
            if not self._revoke_app(has_writes_in_flight):
                return
            end_ms = get_time_ms() + duration_ms
            while get_time_ms() < end_ms:
                self._post_while_revoked()
                time.sleep(REFUSED_POST_PERIOD_SECONDS)
            if not self._grant_app():
                return

    def _post_granted_blocks(self) -> bool:
        for _ in range(BLOCKS_BETWEEN_REVOCATIONS):
            call, block = self._unacknowledged or self._create_block("granted_post")
            call = replace(call, operation="granted_post", scheduled_ms=get_time_ms())
            if not self.writer.retry_block(call, block):
                return False
            self._next_sequence, self._unacknowledged = call.sequence + 1, None
            sleep_until(call.scheduled_ms + PERIOD_MS)
        return True

    def _create_block(self, operation: str) -> tuple[Call, bytes]:
        return self.writer.create_unique_block(operation, self._next_sequence)

    def _revoke_app(self, has_writes_in_flight: bool) -> bool:
        options = f"--admin-key={self.admin.key_file}", f"--app-id={self.writer.app_id}"
        with ThreadPoolExecutor(1) as pool:
            revocation = pool.submit(self._retry_command, "revoke", "app", "revoke", *options)
            while has_writes_in_flight and not revocation.done() and not self._unacknowledged:
                time.sleep(random.uniform(0, MAX_INTERRUPTED_PAUSE_SECONDS))
                call, block = self._create_block("interrupted_post")
                if self.writer.send_block(call, block).artifact:
                    self._next_sequence += 1
                else:
                    self._unacknowledged = call, block
        return revocation.result()

    def _post_while_revoked(self) -> None:
        writer = self.writer
        call, block = writer.create_unique_block("revoked_blob", -1)
        call.state_root = ""
        writer.gateway.send_request(call, "PUT", f"/v1/apps/{writer.app_id}/blobs", block)
        if not self._unacknowledged:
            writer.send_block(*self._create_block("revoked_post"))
            writer.reader.read_head(writer.app_id)
        writer.reader.read_block(writer.app_id, self._next_sequence - 1)

    def _grant_app(self) -> bool:
        call = Call("sign_grant")
        options = f"--admin-key={self.admin.key_file}", f"--app-id={self.writer.app_id}"
        output = self.admin.observer.run_command(
            call, "app", "grant", *options, "--label=readmitted", f"--output={self.grant_file}"
        )
        if call.outcome != "ok":
            raise RuntimeError(f"`app grant` failed: {call.detail} {output}")
        is_published = self._retry_command("grant", "app", "publish", str(self.grant_file))
        self.grant_file.unlink()
        return is_published

    def _retry_command(self, operation: str, *arguments: str) -> bool:
        call, end_ms = (
            Call(operation, app_id=self.writer.app_id),
            self.writer.end_ms + DRAIN_TIMEOUT_MS,
        )
        return self.admin.observer.retry_command(call, end_ms, *arguments) is not None
