"""Runs the test kit's dishonest apps, and reads whatever they got certified."""

import json
import tempfile
import time
import tomllib
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from .observer import MAX_REPEATED_PROOF_BYTES, Observer
from .records import (
    HIDDEN_STATE_BEHAVIORS,
    Call,
    get_publication_limit_ms,
    get_time_ms,
    sleep_until,
)
from .settings import MAX_THREAD_COUNT

BEHAVIORS = [
    "equivocation",
    "inconsistent-fragments",
    "hidden-state",
    "skipped-predecessor",
    "rival-header",
    "hidden-blob",
    "non-zero-padding",
    "forged-predecessor",
    "equivocation",
    "hidden-invalid-blob",
    "undispersed-blob",
    "bad-certificates",
    "foreign-replay",
]
CHAIN_BEHAVIORS = ["hidden-chain", "forked-chains", "top-certificate-only", "broken-chain"]
# Each reader records a proof of about this size for each invalid blob.
BLOB_SIZE = "8KiB"
# Only the auditor reads these, and records one proof of each.
LARGE_BLOB_SIZE = "16MiB"
LARGE_BLOB_BEHAVIOR = "inconsistent-fragments"
READ_AGES = (0.0, 0.1, 0.4, 0.8)
# Small enough that an app spends its whole request quota.
ABANDONED_BLOB_SIZE = "1KiB"
# Each round of abandoned uploads chooses its validators anew.
ABANDONING_ROUND_MS = 60_000
HIDDEN_REPLAY_TIMEOUT_MS = 5_000


@dataclass
class DishonestApps:
    testkit: Observer
    auditor: Observer
    end_ms: int
    retention_ms: int
    # The ids of their certified blobs, each with the time at which the app reported it.
    post_times_ms: dict[str, int] = field(default_factory=dict)
    hidden_blob_ids: set[str] = field(default_factory=set)
    read_tasks: list[Future[Any]] = field(default_factory=list)
    _pool: ThreadPoolExecutor = field(default_factory=lambda: ThreadPoolExecutor(MAX_THREAD_COUNT))

    def run_app(self, directory: Path, behavior: str, blob_size: str) -> None:
        """Runs one attack, and adds the reads of what it got certified to `read_tasks`."""
        app_id = tomllib.loads((directory / "grant.toml").read_text())["app_id"]
        call = Call(f"dishonest_app:{behavior}", app_id=app_id)
        options = [f"--behavior={behavior}", f"--app-dir={directory}", f"--size={blob_size}"]
        output = self.testkit.run_command(call, "dishonest-app", *options)
        log = self.testkit.log
        log.append_call(call)
        if not output:
            return
        report = json.loads(output)
        entries = report["certificates"]
        for request in report["invalid_requests"]:
            log.append_call(Call("invalid_request", app_id=app_id, detail=json.dumps(request)))
        for entry in entries:
            log.append_call(
                Call(
                    "dishonest_post", app_id=app_id, artifact=entry["certificate"], detail=behavior
                )
            )
            self.post_times_ms[entry["blob_id"]] = call.end_ms
            if behavior.startswith("hidden-") or behavior == "rival-header":
                self.hidden_blob_ids.add(entry["blob_id"])
        # A read in the millisecond of the post would not count as later.
        time.sleep(0.001)
        submit = self._pool.submit
        self.read_tasks.append(submit(self._read_blobs, app_id, entries, call.end_ms))
        if any(entry["sequence"] is not None for entry in entries):
            self.read_tasks.append(submit(self.auditor.read_head, app_id))
            if behavior in HIDDEN_STATE_BEHAVIORS:
                self.read_tasks.append(submit(self._replay_hidden_states, app_id, call.end_ms))

    def _read_blobs(self, app_id: str, entries: list[dict[str, Any]], post_ms: int) -> None:
        """Reads the certified blobs at each of `READ_AGES` of the retention."""
        for age in READ_AGES:
            sleep_until(min(self.end_ms, post_ms + int(age * self.retention_ms)))
            for entry in entries:
                self.auditor.read_by_certificate(entry["certificate"], entry["blob_id"])
            if age == READ_AGES[1]:
                record_replay_proofs(self.auditor, app_id)
            if get_time_ms() >= self.end_ms:
                break

    def _replay_hidden_states(self, app_id: str, post_ms: int) -> None:
        """Replays at once, and again so that the timeout ends at the publication limit."""
        limit_ms = post_ms + get_publication_limit_ms(self.retention_ms)
        for start_ms in post_ms, limit_ms - HIDDEN_REPLAY_TIMEOUT_MS:
            sleep_until(start_ms)
            call = Call("hidden_replay", app_id=app_id)
            self.auditor.replay_chain(call, f"--timeout={HIDDEN_REPLAY_TIMEOUT_MS}ms")

    def abandon_uploads(self, directory: Path, behavior: str) -> None:
        """Logs each round, with the uploads that all chosen validators accepted as its `size`."""
        while (remaining_ms := self.end_ms - get_time_ms()) > 1000:
            call = Call(f"dishonest_app:{behavior}")
            options = [f"--behavior={behavior}", f"--app-dir={directory}"]
            options.append(f"--size={ABANDONED_BLOB_SIZE}")
            options.append(f"--duration={min(remaining_ms, ABANDONING_ROUND_MS)}ms")
            if output := self.testkit.run_command(call, "dishonest-app", *options):
                call.size = json.loads(output)["abandoned_uploads"]["accepted"]
            else:
                time.sleep(1)
            self.testkit.log.append_call(call)


def record_replay_proofs(auditor: Observer, app_id: str) -> None:
    with tempfile.TemporaryDirectory() as directory:
        call = Call("dishonest_replay", app_id=app_id)
        options = [f"--app-id={app_id}", f"--output-dir={directory}", "--timeout=5s"]
        auditor.run_command(call, "audit", "replay", *options)
        auditor.log.append_call(call)
        for path in Path(directory, app_id).glob("*.proof"):
            if path.stat().st_size <= MAX_REPEATED_PROOF_BYTES:
                auditor.log.append_call(Call("replay_proof", artifact=path.read_bytes().hex()))
