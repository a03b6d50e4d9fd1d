"""What all hosts of a run derive from its options: the schedule, the network and the recorders."""

import argparse
import resource
import sys
from collections.abc import Sequence
from pathlib import Path

from ..faults import AMENDMENT_KINDS, REPLACED_ADMIN_KIND
from ..occasional import LARGE_BLOCK_PERIOD_MS
from ..settings import assign_apps
from .amender import create_keys
from .schedule import PARTS, RETENTION_SECONDS, VALIDATOR_COUNTS, join_parts, scale_schedule
from .topology import APP_FAULT_HOST, AUDITOR, LOAD_HOSTS, VALIDATOR_PORT, Topology, run_command
from .validator import Validator

# Deletion by whole segments needs up to 1.3. A refill that outlives its retention needs over 2.
DISK_SIZE_FACTOR = 1.8
MIN_DISK_MIB = 320
MAX_BLOB_BYTES = 2**26
DISHONEST_APP_PERIOD_SECONDS = 7


def add_plan_options(parser: argparse.ArgumentParser, default_app_count: int) -> None:
    parser.add_argument("--certda", default="certda")
    parser.add_argument("--testkit", default="certda-testkit")
    parser.add_argument("--openssl", default="openssl")
    parser.add_argument("--parts", type=int, nargs="+", choices=PARTS, default=list(PARTS))
    parser.add_argument("--warm-up-seconds", type=int, default=5, help="load before the faults")
    parser.add_argument("--validator-count", type=int, choices=VALIDATOR_COUNTS, default=100)
    parser.add_argument("--app-count", type=int, default=default_app_count, help="honest apps")
    parser.add_argument("--block-size", type=int, default=512 * 1024, help="in bytes")
    parser.add_argument("--disk-mib", type=int, help="of each validator; default: by load")


def raise_file_limit() -> None:
    file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))


class Plan:
    """Each of the schedule's load hosts stands for `machines_per_load_host` machines."""

    def __init__(self, arguments: argparse.Namespace, machines_per_load_host: int) -> None:
        self._arguments, self._machines_per_load_host = arguments, machines_per_load_host
        self.directory: Path = arguments.directory.absolute()
        self.certda: str = arguments.certda
        self.validator_count: int = arguments.validator_count
        schedule = join_parts(arguments.parts, arguments.warm_up_seconds)
        self.schedule = scale_schedule(schedule, self.validator_count)
        self._load_machine_count = len(LOAD_HOSTS) * machines_per_load_host
        self.apps = assign_apps(
            arguments.app_count,
            schedule.duration_seconds // DISHONEST_APP_PERIOD_SECONDS,
            len(schedule.large_blob_seconds),
            self._load_machine_count,
            len(schedule.overload_seconds),
        )

    def compute_disk_mib(self) -> int:
        """Scales the write rate of docs/operations.md over the retention."""
        arguments = self._arguments
        data_count = self.validator_count - 2 * ((self.validator_count - 1) // 3)
        bytes_per_second = arguments.app_count * (arguments.block_size / data_count + 1024)
        bytes_per_second += MAX_BLOB_BYTES / data_count / (LARGE_BLOCK_PERIOD_MS / 1000)
        size_mib = int(DISK_SIZE_FACTOR * bytes_per_second * RETENTION_SECONDS / 2**20)
        return int(arguments.disk_mib or max(MIN_DISK_MIB, size_mib))

    def create_network(self, validator_hosts: Sequence[str]) -> None:
        """Creates the run's directory, with all keys that its amendments need too."""
        directory, hosts_file = self.directory, self.directory / "validators.txt"
        directory.mkdir()
        (directory / "amendments").mkdir()
        hosts_file.write_text("".join(f"{host}:{VALIDATOR_PORT}\n" for host in validator_hosts))
        options = [f"--dir={directory}/net", f"--hosts={hosts_file}"]
        options += [
            f"--apps={self.apps.dropped_grant.stop + 1}",
            f"--retention={RETENTION_SECONDS}s",
        ]
        run_command(
            self.certda, "network", "generate", *options, f"--max-blob-size={MAX_BLOB_BYTES}"
        )
        certda = [self.certda, f"--network={directory}/net/network.toml"]
        for step in self.schedule.steps:
            if step.kind in AMENDMENT_KINDS:
                create_keys([*certda, f"--state-dir={directory}/operator-state"], directory, step)

    def create_validator(self, topology: Topology, index: int) -> Validator:
        return Validator(topology, index, self.directory, self.certda, self._arguments.testkit)

    def get_recorder(self, host: int, start_ms: int, machine_index: int = 0) -> list[str]:
        """Returns the command of `host`, the auditor, the app-fault host or a load host."""
        arguments, schedule = self._arguments, self.schedule
        if host in (AUDITOR, APP_FAULT_HOST):
            name = "auditor" if host == AUDITOR else "app-faults"
            role = f"--{name}"
        else:
            name = f"load-{LOAD_HOSTS.index(host)}"
            first_index = LOAD_HOSTS.index(host) * self._machines_per_load_host
            role = f"--host-index={first_index + machine_index}"
        return [
            *(sys.executable, "-m", "promise_check.record", role),
            f"--work-directory={self.directory}/{name}",
            f"--network-directory={self.directory}/net",
            f"--certda={self.certda}",
            f"--testkit={arguments.testkit}",
            f"--openssl={arguments.openssl}",
            f"--host-count={self._load_machine_count}",
            f"--app-count={arguments.app_count}",
            f"--dishonest-app-count={len(self.apps.dishonest)}",
            f"--block-size={arguments.block_size}",
            f"--start-ms={start_ms}",
            f"--duration-seconds={schedule.duration_seconds}",
            *("--large-blob-seconds", *map(str, schedule.large_blob_seconds)),
            *("--overload-seconds", *map(str, schedule.overload_seconds)),
            *(
                f"--admin-change-seconds={step.start_seconds}"
                for step in schedule.steps
                if step.kind == REPLACED_ADMIN_KIND
            ),
        ]
