"""The fault schedule, in four parts. At most 33 validators are faulty, except in four outages."""

from collections.abc import Sequence
from dataclasses import dataclass, replace

from ..faults import DISK_LOSS_KINDS
from ..records import RECOVERY_LIMIT_MS
from ..settings import SETTLE_SECONDS
from .topology import AUDITOR, LOAD_HOSTS, VALIDATORS

RETENTION_SECONDS = 300
SHORTER_RETENTION_SECONDS = 270
GROUP_SIZE = 11
GROUP_COUNT = 9
# Equal groups and one more validator, so that three groups are exactly the fault bound.
VALIDATOR_COUNTS = range(GROUP_COUNT + 1, len(VALIDATORS) + 1, GROUP_COUNT)
BEHAVIORS = [
    "sign-everything",
    "sign-and-discard",
    "invalid-votes",
    "corrupt-fragments",
    "false-denials",
    "catch-up-lies",
    "silent",
    "wrong-index-fragments",
    "stale-heads",
    "false-inventories",
    "lying-repairer",
    "repair-flood",
    "slow",
]


@dataclass(frozen=True)
class Step:
    """`kind` names an action of the injector. The hosts take `behaviors` in turn, by index.

    An amendment also sets the retention, unless `retention_seconds` is 0.
    """

    start_seconds: int
    kind: str
    hosts: Sequence[int]
    duration_seconds: int = 0
    behaviors: Sequence[str] = ()
    retention_seconds: int = 0


@dataclass(frozen=True)
class Schedule:
    duration_seconds: int
    large_blob_seconds: list[int]
    overload_seconds: list[int]
    steps: list[Step]


def select_groups(*indexes: int) -> list[int]:
    return [host for host in VALIDATORS if host // GROUP_SIZE in indexes]


def rotate_behaviors(offset: int) -> list[str]:
    return BEHAVIORS[offset:] + BEHAVIORS[:offset]


PARTS = {
    # Every seat gets a new operator, while the heads of the idle apps expire.
    0: Schedule(
        640,
        [240],
        [100],
        [
            Step(10, "rotated_key", [99], retention_seconds=SHORTER_RETENTION_SECONDS),
            Step(280, "replaced_operator", select_groups(0, 1, 2)),
            Step(370, "replaced_operator", select_groups(3, 4, 5)),
            Step(460, "replaced_operator", select_groups(6, 7, 8)),
            Step(550, "replaced_operator", [99], retention_seconds=RETENTION_SECONDS),
        ],
    ),
    1: Schedule(
        580,
        [435],
        [400],
        [
            Step(1, "published_grants", [AUDITOR]),
            Step(10, "crash", select_groups(0), 25),
            Step(15, "pause", select_groups(1), 30),
            Step(20, "partition", select_groups(2), 35),
            Step(40, "gateway_crash", [LOAD_HOSTS[0]]),
            Step(70, "outbound_partition", select_groups(3, 4, 5), 25),
            Step(103, "bit_flip", select_groups(8), 1),
            Step(110, "inbound_partition", select_groups(0, 6, 7), 25),
            Step(120, "backup", select_groups(1)),
            Step(155, "full_disk", select_groups(3), 45),
            Step(160, "clock_skew", select_groups(7), 35),
            Step(175, "gateway_crash", [LOAD_HOSTS[1]]),
            Step(225, "restored_backup", select_groups(1)),
            Step(230, "wiped_disk", select_groups(5)),
            Step(235, "crash", select_groups(6), 25),
            Step(275, "pause", select_groups(7), 20),
            Step(300, "hung_disk", select_groups(4), 25),
            Step(310, "replaced_machine", [99], 35),
            Step(360, "replaced_operator", [22]),
            Step(370, "rollback", select_groups(4)),
            Step(395, "replaced_operator", select_groups(0)),
            Step(425, "narrow_link", select_groups(6), 30),
            Step(460, "io_error", select_groups(7), 10),
            Step(480, "rotated_key", [33], retention_seconds=SHORTER_RETENTION_SECONDS),
            Step(510, "replaced_admin", []),
        ],
    ),
    2: Schedule(
        630,
        [545],
        [30],
        [
            Step(1, "wiped_disk", select_groups(0, 2, 3)),
            Step(21, "gateway_crash", [LOAD_HOSTS[2]]),
            Step(91, "gateway_crash", [LOAD_HOSTS[3]]),
            Step(130, "abandoned_blob", select_groups(1, 5, 7)),
            Step(140, "byzantine", select_groups(8), behaviors=BEHAVIORS),
            Step(150, "crash", select_groups(4), 20),
            Step(152, "crash", select_groups(1), 23),
            Step(190, "partition", select_groups(5, 6), 30),
            Step(240, "crash", VALIDATORS, 10),
            Step(244, "gateway_crash", [LOAD_HOSTS[3]]),
            Step(280, "backup", select_groups(6)),
            Step(310, "half_partition", VALIDATORS[:50], 31),
            Step(373, "restored_backup", select_groups(6)),
            Step(378, "pause", select_groups(7), 30),
            Step(393, "gateway_crash", [LOAD_HOSTS[0]]),
            Step(440, "rotated_key", [11], retention_seconds=RETENTION_SECONDS),
            Step(473, "byzantine", select_groups(8), behaviors=rotate_behaviors(4)),
            Step(508, "full_disk", select_groups(2), 40),
            Step(523, "crash", select_groups(2), 5),
            Step(550, "clock_skew", select_groups(5), 20),
            Step(573, "crash", select_groups(3), 10),
            Step(593, "replaced_machine", [44], 35),
        ],
    ),
    3: Schedule(
        615,
        [305],
        [510],
        [
            Step(5, "byzantine", select_groups(8), behaviors=rotate_behaviors(8)),
            Step(15, "wiped_disk", select_groups(4)),
            Step(20, "outbound_partition", select_groups(5), 35),
            Step(70, "crash", select_groups(0), 5),
            Step(90, "replaced_machine", [0], 35),
            Step(110, "abandoned_blob", select_groups(1, 2, 3)),
            Step(165, "crash", VALIDATORS, 15),
            Step(230, "half_partition", VALIDATORS[:50], 46),
            Step(290, "rotated_key", [55]),
            Step(325, "byzantine", select_groups(6), behaviors=BEHAVIORS),
            Step(327, "byzantine", select_groups(7), behaviors=rotate_behaviors(2)),
            Step(355, "gateway_crash", [LOAD_HOSTS[1]]),
            Step(385, "byzantine", select_groups(6), behaviors=["sign-everything"]),
            Step(387, "byzantine", select_groups(7), behaviors=["sign-everything"]),
            Step(389, "byzantine", select_groups(8), behaviors=["sign-everything"]),
            Step(435, "abandoned_blob", select_groups(1, 2, 3)),
            Step(465, "byzantine", select_groups(6), behaviors=["sign-and-discard"]),
            Step(467, "byzantine", select_groups(7), behaviors=["corrupt-fragments"]),
            Step(469, "byzantine", select_groups(8), behaviors=["false-denials"]),
            Step(485, "gateway_crash", [LOAD_HOSTS[2]]),
        ],
    ),
}


def join_parts(part_numbers: list[int], warm_up_seconds: int) -> Schedule:
    """Joins each part once, in ascending order, since Byzantine validators stay Byzantine.

    The load continues if the run would otherwise end within a disk loss's recovery limit.
    """
    offset = warm_up_seconds
    large_blob_seconds: list[int] = []
    overload_seconds: list[int] = []
    steps: list[Step] = []
    for number in sorted(set(part_numbers)):
        part = PARTS[number]
        large_blob_seconds += [offset + seconds for seconds in part.large_blob_seconds]
        overload_seconds += [offset + seconds for seconds in part.overload_seconds]
        steps += [replace(step, start_seconds=offset + step.start_seconds) for step in part.steps]
        offset += part.duration_seconds
    loss_end_seconds = max(
        step.start_seconds + step.duration_seconds for step in steps if step.kind in DISK_LOSS_KINDS
    )
    duration_seconds = max(offset, loss_end_seconds + RECOVERY_LIMIT_MS // 1000 - SETTLE_SECONDS)
    return Schedule(duration_seconds, large_blob_seconds, overload_seconds, steps)


def scale_schedule(schedule: Schedule, validator_count: int) -> Schedule:
    """Shrinks each group, for one of `VALIDATOR_COUNTS`. Other hosts keep their numbers."""
    group_size = validator_count // GROUP_COUNT

    def scale_host(host: int) -> int:
        return host * group_size // GROUP_SIZE if host in VALIDATORS else host

    steps = [
        replace(step, hosts=sorted(set(map(scale_host, step.hosts)))) for step in schedule.steps
    ]
    return replace(schedule, steps=steps)
