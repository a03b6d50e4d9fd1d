"""The options that all recorders of a run share, and the apps that each workload uses."""

import itertools
import tomllib
from concurrent.futures import Future
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .network import Network

# Of the pipelining, restored and overloading apps.
SMALL_BLOCK_SIZE = 4096
MAX_THREAD_COUNT = 1024
DISHONEST_APPS_PER_CHAIN_ATTACK = 4
ABANDONING_APP_COUNT = 3
SETTLE_SECONDS = 30
IDLE_APP_COUNT = 6


@dataclass(frozen=True)
class AppIndexes:
    honest: range
    dishonest: range
    large_blob: range
    pipelining: range
    chain_attack: range
    abandoning: range
    restored: range
    overloading: range
    switchover: range
    delegating: range
    revoked: range
    skewed: range
    fast_quorum: range
    large_block: range
    idle: range
    dropped_grant: range


def assign_apps(
    app_count: int, dishonest_count: int, large_blob_count: int, host_count: int, overloads: int
) -> AppIndexes:
    """The network needs `dropped_grant.stop` apps."""
    counts = [app_count, dishonest_count, large_blob_count, host_count]
    counts += [dishonest_count // DISHONEST_APPS_PER_CHAIN_ATTACK, ABANDONING_APP_COUNT]
    counts += [1, 2 * overloads, 1, 1, 1, 1, 1, 1, IDLE_APP_COUNT, 1]
    bounds = itertools.pairwise(itertools.accumulate(counts, initial=0))
    return AppIndexes(*itertools.starmap(range, bounds))


@dataclass
class Settings:
    network_directory: Path
    work_directory: Path
    certda: str
    testkit: str
    openssl: str
    app_count: int
    dishonest_app_count: int
    host_count: int
    block_size: int
    port: int
    start_ms: int
    duration_seconds: int
    settle_seconds: int
    large_blob_seconds: list[int]
    large_blob_size: str
    overload_seconds: list[int]
    overload_duration_seconds: int
    admin_change_seconds: int | None

    def __post_init__(self) -> None:
        self.latest_network_file = self.network_directory / "network.toml"
        # A copy from the start of the run, so that the clients must follow amendments themselves.
        self.network_file = self.work_directory / "network.toml"
        state_option = f"--state-dir={self.work_directory}/state"
        self.options = [f"--network={self.network_file}", state_option, "--json"]
        self.network = Network.parse_toml(self.latest_network_file.read_text())
        self.retention_ms = self.network.get_retention_ms()
        self.end_ms = self.start_ms + self.duration_seconds * 1000
        self.apps = assign_apps(
            self.app_count,
            self.dishonest_app_count,
            len(self.large_blob_seconds),
            self.host_count,
            len(self.overload_seconds),
        )

    def get_app_directory(self, index: int) -> Path:
        return self.network_directory / "apps" / f"app-{index}"

    def read_grant(self, index: int) -> dict[str, Any]:
        return tomllib.loads((self.get_app_directory(index) / "grant.toml").read_text())

    def read_app_ids(self, *ranges: range) -> list[str]:
        return [self.read_grant(index)["app_id"] for index in itertools.chain(*ranges)]


def wait_for_tasks(tasks: list[Future[Any]]) -> None:
    for task in tasks:
        task.result()
