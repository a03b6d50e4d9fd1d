"""The fault log, and the intervals in which more than f validators were faulty."""

import json
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from .records import Call

# The only fault that is not injected: the hosting platform reports a machine as down.
LOST_MACHINE_KIND = "lost_machine"
REPLACED_OPERATOR_KIND = "replaced_operator"
REPLACED_ADMIN_KIND = "replaced_admin"
# The last two name no validator, since they excuse nothing.
AMENDMENT_KINDS = frozenset({REPLACED_OPERATOR_KIND, REPLACED_ADMIN_KIND, "rotated_key"})
DISK_LOSS_KINDS = frozenset(
    {
        *(LOST_MACHINE_KIND, REPLACED_OPERATOR_KIND, "replaced_machine"),
        *("wiped_disk", "restored_backup", "rollback"),
    }
)
BYZANTINE_KIND = "byzantine"
BIT_FLIP_KIND = "bit_flip"
RESTART_KINDS = DISK_LOSS_KINDS | {"crash", "power_loss", "io_error"}
# While one of these is active, the validator has a wrong clock or cannot sync.
ABSTENTION_KINDS = frozenset({"clock_skew", "hung_disk", "io_error"})
UNBOUNDED_MS = 2**62
# How long after its start a validator with an injected disk loss can be part of an outage: 40 s
# of abstention and a margin. A slower recovery is the product's own fault, and excuses nothing.
EXCUSED_RECOVERY_MS = 60_000


@dataclass(frozen=True)
class Fault:
    """The injection lasts from `start_ms` to `active_ms`, its removal from `undo_ms` to `end_ms`.

    For a disk loss, the removal is the validator's start. For a partition, `validators` are those
    that apps cannot use. `retention_seconds` is not 0 for an amendment that sets the retention.
    """

    kind: str
    validators: list[int]
    start_ms: int
    active_ms: int
    undo_ms: int
    end_ms: int
    retention_seconds: int = 0


@dataclass(frozen=True)
class Interval:
    start_ms: int
    end_ms: int

    def overlaps_range(self, start_ms: int, end_ms: int) -> bool:
        return start_ms <= self.end_ms and end_ms >= self.start_ms


def read_faults(path: Path) -> list[Fault]:
    return [Fault(**json.loads(line)) for line in path.read_text().splitlines() if line.strip()]


def find_state_time(statuses: list[Call], index: int, after_ms: int, letters: str) -> int:
    """Returns when a poll that began after `after_ms` first saw one of the states `letters`."""
    for status in statuses:
        if status.start_ms > after_ms and status.detail and status.detail[index] in letters:
            return status.end_ms
    return UNBOUNDED_MS


def list_faulty_intervals(
    faults: list[Fault], statuses: list[Call], letters: str, max_recovery_ms: int = UNBOUNDED_MS
) -> Iterator[tuple[int, Interval]]:
    """Yields each validator of each fault, and the interval in which it counts as faulty.

    A validator that lost its disk counts until it reports one of the states `letters`, after an
    injected loss for at most `max_recovery_ms`. A Byzantine one counts for ever.
    """
    for fault in faults:
        for index in fault.validators:
            end_ms = UNBOUNDED_MS if fault.kind == BYZANTINE_KIND else fault.end_ms
            if fault.kind in DISK_LOSS_KINDS:
                end_ms = find_state_time(statuses, index, end_ms, letters)
                if fault.kind != LOST_MACHINE_KIND:
                    end_ms = min(end_ms, fault.end_ms + max_recovery_ms)
            yield index, Interval(fault.start_ms, end_ms)


def count_faulty(faults: list[Fault], statuses: list[Call], letters: str) -> list[tuple[int, int]]:
    """Returns each time at which a validator's condition changed, and the faulty count then."""
    changes = []
    for index, interval in list_faulty_intervals(faults, statuses, letters, EXCUSED_RECOVERY_MS):
        changes += [(interval.start_ms, 1, index), (interval.end_ms, -1, index)]
    fault_counts: Counter[int] = Counter()
    timeline = []
    for time_ms, change, index in sorted(changes):
        fault_counts[index] += change
        timeline.append((time_ms, len(+fault_counts)))
    return timeline


def find_intervals_above(timeline: list[tuple[int, int]], bound: int) -> list[Interval]:
    intervals, start_ms = [], None
    for time_ms, count in timeline:
        if count > bound and start_ms is None:
            start_ms = time_ms
        elif count <= bound and start_ms is not None:
            intervals.append(Interval(start_ms, time_ms))
            start_ms = None
    return intervals
