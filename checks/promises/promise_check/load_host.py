"""The recorders that post as honest apps, and read their blocks back."""

import re
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from .failover import FailoverApp
from .gateway import Gateway
from .observer import Observer
from .overload import OverloadApp
from .reader import Reader
from .records import CallLog, sleep_until
from .relay import Relay
from .revocation import RevokedApp
from .settings import MAX_THREAD_COUNT, SMALL_BLOCK_SIZE, Settings, wait_for_tasks
from .switchover import SwitchoverApp
from .writer import PERIOD_MS, Writer

TWO_STEP_APP_INTERVAL = 10
PIPELINE_WINDOW_SIZE = 8


class LoadHost:
    """Its gateways listen on consecutive ports, from `settings.port`."""

    def __init__(self, settings: Settings, client: str, gateways: ExitStack) -> None:
        self._settings, self._gateways, self._next_port = settings, gateways, settings.port
        self._log = CallLog(settings.work_directory / "calls.jsonl", client)
        self._pool = ThreadPoolExecutor(MAX_THREAD_COUNT)
        gateway = self._start_gateway("reader", settings.network_file, "--max-buffered=4GiB")
        self._reader = Reader(gateway, settings.retention_ms)

    def _start_gateway(self, name: str, network_file: Path, *options: str) -> Gateway:
        command = [self._settings.certda, "gateway", f"--network={network_file}", "--json"]
        directory = self._settings.work_directory
        gateway = Gateway(name, [*command, *options], self._next_port, directory, self._log)
        self._gateways.callback(gateway.stop_process)
        self._next_port += 1
        return gateway

    def _start_write_gateway(self, name: str, app_indexes: Sequence[int]) -> Gateway:
        options = [f"--app-dir={self._settings.get_app_directory(index)}" for index in app_indexes]
        return self._start_gateway(name, self._settings.network_file, *options)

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
        sleep_until(settings.start_ms)
        samples = [
            self._pool.submit(self._reader.sample_apps, app_ids, settings.end_ms)
            for app_ids in map(settings.read_app_ids, (apps.honest, apps.dishonest))
        ]
        wait_for_tasks(writes)
        self._reader.read_all_unexpired()
        wait_for_tasks(samples)

    def record_app_faults(self) -> None:
        """Runs the apps that lose or change their gateway, exceed their quota or are revoked."""
        apps = [self._create_failover_app(), *self._create_overload_apps()]
        apps += [self._create_switchover_app(), self._create_revoked_app()]
        wait_for_tasks([self._pool.submit(app) for app in apps])
        sleep_until(self._settings.end_ms)
        self._reader.read_all_unexpired()

    def _create_failover_app(self) -> Callable[[], None]:
        index = self._settings.apps.restored[0]
        relays = dict(self._start_relayed_gateway(name, index) for name in ("first", "second"))
        writer = self._create_writer(next(iter(relays)), index, SMALL_BLOCK_SIZE)
        writer.reads_own_head = True
        return FailoverApp(writer, relays, self._settings.network, self._log).post_blocks

    def _create_switchover_app(self) -> Callable[[], None]:
        indexes = self._settings.apps.switchover
        gateways = [self._start_write_gateway(f"switchover-{item}", indexes) for item in range(2)]
        writers = [self._create_writer(item, indexes[0], SMALL_BLOCK_SIZE) for item in gateways]
        return SwitchoverApp(writers[0], writers[1]).post_blocks

    def _create_revoked_app(self) -> Callable[[], None]:
        settings, indexes = self._settings, self._settings.apps.revoked
        gateway = self._start_write_gateway("revoked", indexes)
        writer = self._create_writer(gateway, indexes[0], SMALL_BLOCK_SIZE)
        admin = Observer([settings.certda, *settings.options], self._log)
        key_file = settings.network_directory / "admin.key"
        grant_file = settings.work_directory / "grant.toml"
        return RevokedApp(writer, admin, key_file, grant_file).post_blocks

    def _start_relayed_gateway(self, name: str, app_index: int) -> tuple[Gateway, Relay]:
        settings = self._settings
        relay, text = Relay(settings.network.addresses), settings.network_file.read_text()
        # Addresses are not part of the network id.
        relay_addresses = iter(relay.addresses)
        text = re.sub(
            r'(?m)^address = ".*"', lambda _: f'address = "{next(relay_addresses)}"', text
        )
        network_file = settings.work_directory / f"{name}-network.toml"
        network_file.write_text(text)
        option = f"--app-dir={settings.get_app_directory(app_index)}"
        return self._start_gateway(name, network_file, option), relay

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
