#!/usr/bin/env python3
"""Attributes the slowest 1% of writes to the stalls that probe.py recorded on the hosts.

attribute.py VALIDATOR_COUNT LOG_NAME HOST_DIRECTORY...

The validators' directories come first, by index. Each has the host's `stalls.txt`. A load host's
also has LOG_NAME, the log of `CERTDA_LOG=certda_client=debug certda bench --log-format json`.
"""

import json
import sys
from collections import Counter
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

# The hosts' clocks differ by up to this.
CLOCK_ERROR_S = 0.02


class Stall(NamedTuple):
    start_s: float
    end_s: float
    kind: str


class Write(NamedTuple):
    latency_s: float
    end_s: float
    last_signer: int
    host_index: int


def read_stalls(directory: Path) -> list[Stall]:
    rows = map(str.split, (directory / "stalls.txt").read_text().splitlines())
    return [Stall(float(start), float(end), kind) for start, end, kind in rows]


def read_writes(path: Path, host_index: int) -> list[Write]:
    events = [json.loads(line) for line in path.read_text().splitlines() if "last_signer" in line]
    return [
        Write(
            int(event["latency_ms"]) / 1000,
            datetime.fromisoformat(event["timestamp"]).timestamp(),
            event["last_signer"],
            host_index,
        )
        for event in events
    ]


def find_cause(write: Write, excess_s: float, stalls: list[list[Stall]]) -> str:
    """Returns the first kind of stall that covers half of the write's latency beyond the median."""
    start_s, end_s = write.end_s - write.latency_s - CLOCK_ERROR_S, write.end_s + CLOCK_ERROR_S
    for role, index in (("validator", write.last_signer), ("load host", write.host_index)):
        for kind in ("cpu", "disk") if role == "validator" else ("cpu",):
            overlaps = (
                min(end_s, s.end_s) - max(start_s, s.start_s)
                for s in stalls[index]
                if s.kind == kind
            )
            if sum(max(overlap, 0) for overlap in overlaps) >= excess_s / 2:
                return f"{role} {kind}"
    return "none"


def main() -> None:
    validator_count, directories = int(sys.argv[1]), [Path(path) for path in sys.argv[3:]]
    stalls = [read_stalls(directory) for directory in directories]
    causes: Counter[str] = Counter()
    signers: Counter[int] = Counter()
    for index in range(validator_count, len(directories)):
        writes = sorted(read_writes(directories[index] / sys.argv[2], index))
        median_s, tail = writes[len(writes) // 2].latency_s, writes[len(writes) * 99 // 100 :]
        print(f"host {index}: quorum p50 {median_s} s, p99 {tail[0].latency_s} s")
        causes.update(find_cause(write, write.latency_s - median_s, stalls) for write in tail)
        signers.update(write.last_signer for write in tail)
    print("stall during the write:", causes.most_common())
    print("last signer:", signers.most_common(8))


main()
