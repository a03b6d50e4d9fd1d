"""Slow reads of expired blocks delay no read of a retained one."""

import threading
from typing import cast

import pytest

from promise_check import reader
from promise_check.gateway import Gateway
from promise_check.records import Call, get_time_ms

RETENTION_MS = 600_000
TIMEOUT_SECONDS = 60


class BlockingGateway:
    """Answers the reads of `expired` only after a read of anything else."""

    def __init__(self) -> None:
        self.retained_read = threading.Event()

    def send_request(self, call: Call, method: str, path: str) -> Call:
        if "expired" not in path:
            self.retained_read.set()
        self.retained_read.wait()
        return call


def test_expired_reads_occupy_no_reader_thread(monkeypatch: pytest.MonkeyPatch) -> None:
    gateway = BlockingGateway()
    block_reader = reader.Reader(cast(Gateway, gateway), RETENTION_MS)
    monkeypatch.setattr(reader, "READ_AGES", [(1.0, 1.5, 1.5)])
    for sequence in range(2 * reader.THREAD_COUNT):
        block_reader.schedule_reads("expired", sequence, "expired", 0)
    monkeypatch.setattr(reader, "READ_AGES", [(1.0, 0.0, 0.0)])
    block_reader.schedule_reads("retained", 0, "retained", get_time_ms())
    assert gateway.retained_read.wait(TIMEOUT_SECONDS)
