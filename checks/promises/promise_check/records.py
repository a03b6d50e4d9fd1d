"""The record format, and the workload that both the recorder and the checker can regenerate."""

import hashlib
import json
import lzma
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, fields
from pathlib import Path

RETRYABLE_OUTCOMES = frozenset(
    {"connection_error", "outcome_unknown", "overloaded", "pending", "preempted", "unavailable"}
)
# A `replay` covers this many sequences, up to its own.
REPLAY_BLOCK_COUNT = 20
# Dishonest apps whose states have no rival, and lack certificates that validators must produce.
HIDDEN_STATE_BEHAVIORS = frozenset({"hidden-state", "hidden-chain", "top-certificate-only"})
ABANDONING_BEHAVIORS = ("abandon-on-one", "abandon-below-k", "abandon-on-k")
# Dishonest apps that sign two headers at sequence 0. Only that state may stay pending for ever.
RIVAL_BEHAVIORS = frozenset({"equivocation", "forked-chains"})
PUBLICATION_LIMIT_MS = 60_000
RECOVERY_LIMIT_MS = 240_000
# From the acknowledgement of a state to its event.
EVENT_LIMIT_MS = 10_000
ALL_APPS_STREAM = "all_apps"
# A request over loopback has reached its gateway this long after its start.
ARRIVAL_MARGIN_MS = 500
# `synchronize` waits this long before it takes the app over.
SYNCHRONIZATION_DELAY_MS = 1_000
_MONOTONIC_OFFSET_NS = time.time_ns() - time.monotonic_ns()


def get_publication_limit_ms(retention_ms: int) -> int:
    """Returns the time in which a certified write must reach all validators, hidden or not."""
    return min(PUBLICATION_LIMIT_MS, retention_ms // 2)


@dataclass(slots=True)
class Call:
    """One request and its result. `outcome` is `ok` or the product's error reason."""

    operation: str
    client: str = ""
    stream: str = ""
    app_id: str = ""
    sequence: int = -1
    blob_id: str = ""
    state_root: str = ""
    previous_state_root: str = ""
    content_hash: str = ""
    offset: int = 0
    size: int = 0
    validator_index: int = -1
    scheduled_ms: int = 0
    start_ms: int = 0
    end_ms: int = 0
    outcome: str = "ok"
    artifact: str = ""
    detail: str = ""


class CallLog:
    """Appends calls to a JSON Lines file, from any thread. Default values are omitted."""

    def __init__(self, path: Path, client: str) -> None:
        self._file = path.open("a", buffering=1)
        self._client = client
        self._lock = threading.Lock()

    def append_call(self, call: Call) -> None:
        call.client = self._client
        call.end_ms = call.end_ms or get_time_ms()
        values = {
            field.name: getattr(call, field.name)
            for field in fields(call)
            if getattr(call, field.name) != field.default
        }
        with self._lock:
            self._file.write(json.dumps(values, separators=(",", ":")) + "\n")


def read_calls(path: Path) -> Iterator[Call]:
    with lzma.open(path, "rt") if path.suffix == ".xz" else path.open() as lines:
        for line in lines:
            yield Call(**json.loads(line))


def get_time_ms() -> int:
    """Returns the Unix time, without the steps of the clock since this process started."""
    return (time.monotonic_ns() + _MONOTONIC_OFFSET_NS) // 1_000_000


def sleep_until(time_ms: int) -> None:
    time.sleep(max(0, time_ms - get_time_ms()) / 1000)


def generate_block(app_id: str, sequence: int, size: int) -> bytes:
    return hashlib.shake_128(f"block {app_id} {sequence}".encode()).digest(size)


def generate_state_root(app_id: str, sequence: int) -> str:
    return hashlib.sha256(f"state {app_id} {sequence}".encode()).hexdigest()


def hash_content(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()[:24]
