"""The recorders that post as honest apps, and read their blocks back."""

import re
import shutil
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from .admin import Admin
from .delegation import DelegatingApp
from .failover import FailoverApp
from .follower import Follower
from .gateway import Gateway
from .observer import Observer
from .occasional import post_around_idle_period, post_large_blocks
from .overload import OverloadApp
from .reader import Reader
from .records import ALL_APPS_STREAM, EVENT_LIMIT_MS, CallLog, sleep_until
from .relay import Relay
from .revocation import RevokedApp
from .settings import MAX_THREAD_COUNT, SMALL_BLOCK_SIZE, Settings, wait_for_tasks
from .switchover import SwitchoverApp, create_skew_prefix
from .writer import PERIOD_MS, Writer

TWO_STEP_APP_INTERVAL = 10
PIPELINE_WINDOW_SIZE = 8
# Of the honest apps, and of those that attack their own chains.
FOLLOWED_APP_COUNT = 10
CHOSEN_APPS_CONNECTION_MS = range(2_000, 30_000)
# Each new connection repeats a minute of all apps' states.
ALL_APPS_CONNECTION_MS = range(20_000, 100_000)
# Longer than a vote window, so no state is dated before the stream's start.
ALL_APPS_MARGIN_MS = 120_000


class LoadHost:
    """Its gateways listen on consecutive ports, from `settings.port`."""

    def __init__(self, settings: Settings, client: str, gateways: ExitStack) -> None:
        self._settings, self._gateways, self._next_port = settings, gateways, settings.port
        self._log = CallLog(settings.work_directory / "calls.jsonl", client)
        self._pool = ThreadPoolExecutor(MAX_THREAD_COUNT)
        self._read_gateway = self._start_gateway(
            "reader", settings.network_file, "--max-buffered=4GiB"
        )
        self._reader = Reader(self._read_gateway, settings.retention_ms)

    def _start_gateway(
        self,
        name: str,
        network_file: Path,
        *options: str,
        prepare_start: Callable[[], None] | None = None,
        prefix: Sequence[str] = (),
    ) -> Gateway:
        directory = self._settings.work_directory
        command = [*prefix, self._settings.certda, "gateway", f"--network={network_file}", "--json"]
        command += [f"--state-dir={directory}/{name}-state", *options]
        gateway = Gateway(name, command, self._next_port, directory, self._log, prepare_start)
        self._gateways.callback(gateway.stop_process)
        self._next_port += 1
        return gateway

    def _start_write_gateway(
        self, name: str, app_indexes: Sequence[int], *options: str, prefix: Sequence[str] = ()
    ) -> Gateway:
        settings = self._settings
        options += tuple(f"--app-dir={settings.get_app_directory(index)}" for index in app_indexes)
        return self._start_gateway(name, settings.network_file, *options, prefix=prefix)

    def _create_writer(self, gateway: Gateway, app_index: int, block_size: int) -> Writer:
        settings = self._settings
        app_id = settings.read_grant(app_index)["app_id"]
        return Writer(
            gateway, self._reader, app_id, block_size, False, settings.start_ms, settings.end_ms
        )

    def record_load(self, host_index: int) -> None:
        settings, apps = self._settings, self._settings.apps
        indexes = apps.honest[host_index :: settings.host_count]
        gateway = self._start_write_gateway("writer", [*indexes, apps.pipelining[host_index]])
        writers = [self._create_writer(gateway, index, settings.block_size) for index in indexes]
        for position, (index, writer) in enumerate(zip(indexes, writers, strict=True)):
            writer.is_two_step = position % TWO_STEP_APP_INTERVAL == 1
            writer.start_ms += index * PERIOD_MS // settings.app_count
        pipelining = self._create_writer(gateway, apps.pipelining[host_index], SMALL_BLOCK_SIZE)
        pipelining.window_size, pipelining.reads_own_head = PIPELINE_WINDOW_SIZE, True
        pipelining.is_two_step = host_index % 2 == 1
        writes = [self._pool.submit(writer.post_blocks) for writer in (*writers, pipelining)]
        followers = self._create_followers(host_index, gateway)
        streams = [self._pool.submit(follower.follow_events) for follower in followers]
        sleep_until(settings.start_ms)
        samples = [
            self._pool.submit(self._reader.sample_apps, app_ids, settings.end_ms)
            for app_ids in map(settings.read_app_ids, (apps.honest, apps.dishonest))
        ]
        wait_for_tasks(writes)
        self._reader.read_all_unexpired()
        wait_for_tasks(samples + streams)

    def _create_followers(self, host_index: int, write_gateway: Gateway) -> Iterator[Follower]:
        """They alternate between the host's two gateways. Only host 0 follows all apps."""
        settings, apps = self._settings, self._settings.apps
        app_ids = settings.read_app_ids(
            *(
                indexes[host_index :: settings.host_count][:FOLLOWED_APP_COUNT]
                for indexes in (apps.honest[::-1], apps.pipelining, apps.chain_attack)
            ),
            apps.restored,
        )
        query = "&".join(f"app_id={app_id}:0" for app_id in app_ids)
        gateways = self._read_gateway, write_gateway
        # A missing event of the last write exceeds its limit too.
        end_ms = settings.end_ms + 2 * EVENT_LIMIT_MS
        yield Follower("chosen_apps", query, gateways, CHOSEN_APPS_CONNECTION_MS, self._log, end_ms)
        if host_index == 0:
            query = f"since={settings.start_ms - ALL_APPS_MARGIN_MS}"
            yield Follower(
                ALL_APPS_STREAM, query, gateways, ALL_APPS_CONNECTION_MS, self._log, end_ms
            )

    def record_app_faults(self) -> None:
        """Runs the apps that change their gateway or key, exceed a quota, idle or are revoked."""
        apps: list[Callable[[], object]] = [
            self._create_failover_app(),
            *self._create_overload_apps(),
        ]
        apps.append(self._create_switchover_app("switchover", self._settings.apps.switchover))
        apps.append(
            self._create_switchover_app("skewed", self._settings.apps.skewed, create_skew_prefix())
        )
        apps += [self._create_revoked_app(), self._create_delegating_app()]
        apps += [self._create_fast_quorum_app(), *self._create_occasional_apps()]
        wait_for_tasks([self._pool.submit(app) for app in apps])
        sleep_until(self._settings.end_ms)
        self._reader.read_all_unexpired()

    def _create_failover_app(self) -> Callable[[], None]:
        index = self._settings.apps.restored[0]
        relays = dict(self._start_relayed_gateway(name, index) for name in ("first", "second"))
        writer = self._create_writer(next(iter(relays)), index, SMALL_BLOCK_SIZE)
        writer.reads_own_head = True
        return FailoverApp(writer, relays, self._settings.network, self._log).post_blocks

    def _create_fast_quorum_app(self) -> Callable[[], object]:
        network, indexes = self._settings.network, self._settings.apps.fast_quorum
        option = f"--fast-quorum={network.validator_count - network.fault_bound}"
        gateway = self._start_write_gateway("fast-quorum", indexes, option)
        writer = self._create_writer(gateway, indexes[0], SMALL_BLOCK_SIZE)
        writer.reads_own_head = True
        return writer.post_blocks

    def _create_occasional_apps(self) -> Iterator[Callable[[], None]]:
        apps, network = self._settings.apps, self._settings.network
        gateway = self._start_write_gateway("occasional", [*apps.large_block, *apps.idle])
        writer = self._create_writer(gateway, apps.large_block[0], network.max_blob_bytes)
        yield partial(post_large_blocks, writer)
        for position, index in enumerate(apps.idle):
            writer = self._create_writer(gateway, index, SMALL_BLOCK_SIZE)
            yield partial(post_around_idle_period, writer, position)

    def _create_switchover_app(
        self, name: str, indexes: range, prefix: Sequence[str] = ()
    ) -> Callable[[], None]:
        """`prefix` precedes the command of the second gateway."""
        gateways = [
            self._start_write_gateway(f"{name}-0", indexes),
            self._start_write_gateway(f"{name}-1", indexes, prefix=prefix),
        ]
        writers = [self._create_writer(item, indexes[0], SMALL_BLOCK_SIZE) for item in gateways]
        return SwitchoverApp(writers[0], writers[1]).post_blocks

    def _create_revoked_app(self) -> Callable[[], None]:
        settings, indexes = self._settings, self._settings.apps.revoked
        gateway = self._start_write_gateway("revoked", indexes)
        writer = self._create_writer(gateway, indexes[0], SMALL_BLOCK_SIZE)
        admin = Admin(settings, self._log)
        grant_file = settings.work_directory / "grant.toml"
        return RevokedApp(writer, admin, grant_file).post_blocks

    def _create_delegating_app(self) -> Callable[[], None]:
        settings, index = self._settings, self._settings.apps.delegating[0]
        app_directory, directory = (
            settings.get_app_directory(index),
            settings.work_directory / "writer",
        )
        shutil.copytree(app_directory, directory)
        gateway = self._start_gateway("delegating", settings.network_file, f"--app-dir={directory}")
        writer = self._create_writer(gateway, index, SMALL_BLOCK_SIZE)
        owner = Observer([settings.certda, *settings.options], self._log)
        return DelegatingApp(writer, owner, app_directory, directory).post_blocks

    def _start_relayed_gateway(self, name: str, app_index: int) -> tuple[Gateway, Relay]:
        settings = self._settings
        relay = Relay(settings.network.addresses)
        network_file = settings.work_directory / f"{name}-network.toml"

        def write_network_file() -> None:
            """A file's addresses override only those of its own amendments, so it is the latest."""
            addresses, text = iter(relay.addresses), settings.latest_network_file.read_text()
            text = re.sub(r'(?m)^address = ".*"', lambda _: f'address = "{next(addresses)}"', text)
            network_file.write_text(text)

        option = f"--app-dir={settings.get_app_directory(app_index)}"
        return self._start_gateway(
            name, network_file, option, prepare_start=write_network_file
        ), relay

    def _create_overload_apps(self) -> Iterator[Callable[[], None]]:
        """Each overload has one app in each flow."""
        settings = self._settings
        gateway = self._start_write_gateway("overloaded", settings.apps.overloading)
        for position, index in enumerate(settings.apps.overloading):
            writer = self._create_writer(gateway, index, SMALL_BLOCK_SIZE)
            writer.is_two_step = position % 2 == 1
            writer.start_ms += settings.overload_seconds[position // 2] * 1000
            writer.end_ms = writer.start_ms + settings.overload_duration_seconds * 1000
            request_quota = settings.read_grant(index)["quota"]["requests_per_second"]
            yield OverloadApp(writer, request_quota, self._log).post_blocks
