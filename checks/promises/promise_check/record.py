"""Records one host's calls to WORK_DIRECTORY/calls.jsonl. Needs only the standard library.

Give every host the same options, except for the role and the work directory. The network must be
new, from `certda network generate` or `certda localnet up`.
"""

import argparse
import json
import shutil
import subprocess
import tomllib
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from .dishonest import BEHAVIORS, BLOB_SIZE, LARGE_BLOB_BEHAVIOR, LARGE_BLOB_SIZE, run_dishonest_app
from .gateway import Gateway
from .network import Network
from .observer import Observer
from .reader import Reader
from .records import CallLog, get_time_ms, sleep_until
from .wire import FragmentClient, verify_openssl_version
from .writer import PERIOD_MS, Writer

TWO_STEP_APP_INTERVAL = 10
AVAILABILITY_PERIOD_MS = 20_000
FINAL_AVAILABILITY_SAMPLE_COUNT = 500
MAX_THREAD_COUNT = 1024


@dataclass
class Recorder:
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

    def __post_init__(self) -> None:
        network_file = self.network_directory / "network.toml"
        self._options = ["--network", str(network_file), "--json"]
        self._network = Network.parse_toml(network_file.read_text())
        self._retention_ms = self._network.get_retention_ms()
        self._end_ms = self.start_ms + self.duration_seconds * 1000
        app_ids = [
            tomllib.loads((self._get_app_directory(index) / "grant.toml").read_text())["app_id"]
            for index in range(self.app_count + self.dishonest_app_count)
        ]
        self._honest_ids, self._dishonest_ids = app_ids[: self.app_count], app_ids[self.app_count :]
        self._pool = ThreadPoolExecutor(MAX_THREAD_COUNT)
        self.work_directory.mkdir(parents=True)

    def _get_app_directory(self, index: int) -> Path:
        return self.network_directory / "apps" / f"app-{index}"

    def _copy_app(self, index: int) -> Path:
        """Write-ahead logs belong on this host's own disk."""
        destination = self.work_directory / "apps" / str(index)
        shutil.copytree(self._get_app_directory(index), destination)
        return destination

    def record_load(self, host_index: int) -> None:
        log = CallLog(self.work_directory / "calls.jsonl", f"load-{host_index}")
        indexes = range(host_index, self.app_count, self.host_count)
        command = [self.certda, "gateway", *self._options]
        app_options = [f"--app-dir={self._copy_app(index)}" for index in indexes]
        write_gateway = Gateway(
            "writer", command + app_options, self.port, self.work_directory, log
        )
        read_command = [*command, "--max-buffered=4GiB"]
        read_gateway = Gateway("reader", read_command, self.port + 1, self.work_directory, log)
        try:
            reader = Reader(read_gateway, self._retention_ms)
            writers = [
                Writer(
                    write_gateway,
                    reader,
                    self._honest_ids[index],
                    self.block_size,
                    is_two_step=position % TWO_STEP_APP_INTERVAL == 1,
                    start_ms=self.start_ms + index * PERIOD_MS // self.app_count,
                    end_ms=self._end_ms,
                )
                for position, index in enumerate(indexes)
            ]
            writes = [self._pool.submit(writer.post_blocks) for writer in writers]
            sleep_until(self.start_ms)
            samples = [
                self._pool.submit(reader.sample_apps, app_ids, self._end_ms)
                for app_ids in (self._honest_ids, self._dishonest_ids)
            ]
            wait_for_tasks(writes)
            reader.read_all_unexpired()
            wait_for_tasks(samples)
        finally:
            write_gateway.stop_process()
            read_gateway.stop_process()

    def record_audits(self) -> None:
        log = CallLog(self.work_directory / "calls.jsonl", "auditor")
        fragment_client = self._create_fragment_client(log)
        auditor = Observer([self.certda, *self._options], log)
        testkit = Observer([self.testkit, *self._options], log)
        settled_ms = self._end_ms + self.settle_seconds * 1000
        tasks = [self._pool.submit(auditor.poll_states, settled_ms)]
        sleep_until(self.start_ms)
        tasks.append(self._pool.submit(auditor.audit_apps, self._honest_ids, self._end_ms))
        tasks.append(self._pool.submit(self._sample_availability, auditor))
        dishonest_tasks = []
        for offset_ms, index, behavior, blob_size in self._schedule_dishonest_apps():
            sleep_until(self.start_ms + offset_ms)
            arguments = testkit, auditor, self._copy_app(index), behavior, blob_size
            dishonest_tasks.append(
                self._pool.submit(run_dishonest_app, *arguments, self._end_ms, self._retention_ms)
            )
        sleep_until(settled_ms)
        auditor.audit_availability("final_availability", FINAL_AVAILABILITY_SAMPLE_COUNT)
        post_times_ms = dict(item for task in dishonest_tasks for item in task.result().items())
        self._record_holders(fragment_client, post_times_ms)
        wait_for_tasks(tasks)

    def _create_fragment_client(self, log: CallLog) -> FragmentClient:
        verify_openssl_version(self.openssl)
        output = subprocess.check_output([self.certda, *self._options, "network", "show"])
        network_id = json.loads(output)["network_id"]
        return FragmentClient(self.openssl, network_id, self._network.addresses, log)

    def _record_holders(self, client: FragmentClient, post_times_ms: dict[str, int]) -> None:
        """A dishonest app may finish after the load. Its blobs get `settle_seconds` too."""
        sleep_until(max(post_times_ms.values(), default=0) + self.settle_seconds * 1000)
        cutoff_ms = get_time_ms() - self._retention_ms
        client.record_fragments(
            [blob_id for blob_id, time_ms in post_times_ms.items() if time_ms > cutoff_ms]
        )

    def _schedule_dishonest_apps(self) -> list[tuple[int, int, str, str]]:
        """Returns each one's offset from the start in ms, app index, behavior and blob size."""
        schedule = [
            (
                position * self.duration_seconds * 1000 // self.dishonest_app_count,
                self.app_count + position,
                BEHAVIORS[position % len(BEHAVIORS)],
                BLOB_SIZE,
            )
            for position in range(self.dishonest_app_count)
        ]
        first_index = self.app_count + self.dishonest_app_count
        for index, seconds in enumerate(self.large_blob_seconds, first_index):
            schedule.append((seconds * 1000, index, LARGE_BLOB_BEHAVIOR, self.large_blob_size))
        return sorted(schedule)

    def _sample_availability(self, auditor: Observer) -> None:
        while (due_ms := get_time_ms() + AVAILABILITY_PERIOD_MS) < self._end_ms:
            sleep_until(due_ms)
            auditor.audit_availability("availability", 20)


def wait_for_tasks(tasks: list[Future[None]]) -> None:
    for task in tasks:
        task.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    role = parser.add_mutually_exclusive_group(required=True)
    role.add_argument("--host-index", type=int, help="post and read as this load host")
    role.add_argument("--auditor", action="store_true", help="audit, and run the dishonest apps")
    parser.add_argument("--network-directory", type=Path, required=True)
    parser.add_argument("--work-directory", type=Path, required=True, help="must not exist")
    parser.add_argument("--certda", default="certda")
    parser.add_argument("--testkit", default="certda-testkit")
    parser.add_argument("--openssl", default="openssl", help="the auditor needs 3.2 or later")
    parser.add_argument("--app-count", type=int, default=300, help="honest apps of all hosts")
    parser.add_argument("--dishonest-app-count", type=int, default=0, help="the apps after those")
    parser.add_argument(
        "--large-blob-seconds",
        type=int,
        nargs="*",
        default=[],
        help="offsets from the start at which one more app posts a large invalid encoding",
    )
    parser.add_argument("--large-blob-size", default=LARGE_BLOB_SIZE)
    parser.add_argument("--host-count", type=int, default=1, help="load hosts")
    parser.add_argument("--block-size", type=int, default=512 * 1024)
    parser.add_argument("--port", type=int, default=3100, help="the first of two loopback ports")
    parser.add_argument("--start-ms", type=int, required=True, help="Unix time of the first write")
    parser.add_argument("--duration-seconds", type=int, required=True)
    parser.add_argument("--settle-seconds", type=int, default=30, help="before the final audit")
    options = vars(parser.parse_args())
    host_index, is_auditor = options.pop("host_index"), options.pop("auditor")
    recorder = Recorder(**options)
    if is_auditor:
        recorder.record_audits()
    else:
        recorder.record_load(host_index)


if __name__ == "__main__":
    main()
