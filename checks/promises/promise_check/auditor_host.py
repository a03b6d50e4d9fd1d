"""The recorder that audits, counts holders, and runs the dishonest apps."""

import itertools
import json
import random
import subprocess
from concurrent.futures import Future, ThreadPoolExecutor

from .dishonest import BEHAVIORS, BLOB_SIZE, CHAIN_BEHAVIORS, LARGE_BLOB_BEHAVIOR, DishonestApps
from .observer import Observer
from .records import (
    ABANDONING_BEHAVIORS,
    RIVAL_BEHAVIORS,
    CallLog,
    get_publication_limit_ms,
    get_time_ms,
    sleep_until,
)
from .settings import MAX_THREAD_COUNT, Settings, wait_for_tasks
from .wire import FragmentClient, verify_openssl_version

AVAILABILITY_PERIOD_MS = 20_000
# Before any fault, so that no state may be pending for long.
FIRST_AUDIT_OFFSET_MS = 3_000
# Rival locks make every later audit exit with 5, so three audits precede them.
FIRST_RIVAL_OFFSET_MS = 2 * AVAILABILITY_PERIOD_MS + 5_000
FINAL_AVAILABILITY_SAMPLE_COUNT = 500
HOLDER_PERIOD_MS = 10_000
# The record holds every fragment, so only small blocks are sampled during the load.
HOLDER_SAMPLE_COUNT = 5
FINAL_HOLDER_SAMPLE_COUNT = 20
READY_SAMPLE_COUNT = 50


def sample_blob_ids(times_ms: dict[str, int], start_ms: int, end_ms: int, count: int) -> list[str]:
    blob_ids = [key for key, time_ms in times_ms.copy().items() if start_ms < time_ms <= end_ms]
    return random.sample(blob_ids, min(count, len(blob_ids)))


class AuditorHost:
    def __init__(self, settings: Settings) -> None:
        self._settings = settings
        log = CallLog(settings.work_directory / "calls.jsonl", "auditor")
        command = [settings.certda, *settings.options]
        verify_openssl_version(settings.openssl)
        network_id = json.loads(subprocess.check_output([*command, "network", "show"]))[
            "network_id"
        ]
        addresses = settings.network.addresses
        self._fragment_client = FragmentClient(settings.openssl, network_id, addresses, log)
        self._auditor, self._small_block_auditor = Observer(command, log), Observer(command, log)
        testkit = Observer(
            [settings.testkit, f"--network={settings.latest_network_file}", "--json"], log
        )
        self._dishonest = DishonestApps(
            testkit, self._auditor, settings.end_ms, settings.retention_ms
        )

    def record_audits(self) -> None:
        settings, apps, auditor = self._settings, self._settings.apps, self._auditor
        pool = ThreadPoolExecutor(MAX_THREAD_COUNT)
        settled_ms = settings.end_ms + settings.settle_seconds * 1000
        claim_tasks: list[Future[None]] = []

        def start_claim_sample(indexes: list[int]) -> None:
            claim_tasks.append(pool.submit(self._sample_ready_validators, indexes))

        tasks = [pool.submit(auditor.poll_states, settled_ms, start_claim_sample)]
        sleep_until(settings.start_ms)
        for observer, app_ids in (
            (auditor, settings.read_app_ids(apps.honest)),
            (self._small_block_auditor, settings.read_app_ids(apps.pipelining, apps.restored)),
        ):
            tasks.append(pool.submit(observer.audit_apps, app_ids, settings.end_ms))
        tasks += [pool.submit(self._sample_availability), pool.submit(self._sample_holders)]
        for index, behavior in zip(apps.abandoning, ABANDONING_BEHAVIORS, strict=True):
            directory = settings.get_app_directory(index)
            tasks.append(pool.submit(self._dishonest.abandon_uploads, directory, behavior))
        attacks = []
        for offset_ms, index, behavior, blob_size in self._schedule_dishonest_apps():
            sleep_until(settings.start_ms + offset_ms)
            arguments = settings.get_app_directory(index), behavior, blob_size
            attacks.append(pool.submit(self._dishonest.run_app, *arguments))
        sleep_until(settled_ms)
        sample_count = FINAL_AVAILABILITY_SAMPLE_COUNT
        tasks.append(pool.submit(auditor.audit_availability, "final_availability", sample_count))
        wait_for_tasks(attacks)
        self._record_final_holders()
        wait_for_tasks(tasks + self._dishonest.read_tasks)
        wait_for_tasks(claim_tasks)

    def _sample_ready_validators(self, indexes: list[int]) -> None:
        """Tests the claim of `ready` at once, before repair can make it true."""
        now_ms, retention_ms = get_time_ms(), self._settings.retention_ms
        blob_ids = sample_blob_ids(
            self._small_block_auditor.head_times_ms,
            now_ms - retention_ms,
            now_ms - get_publication_limit_ms(retention_ms),
            READY_SAMPLE_COUNT,
        )
        if indexes:
            self._fragment_client.record_fragments("sample_fragment", blob_ids, indexes)

    def _record_final_holders(self) -> None:
        """A dishonest app may finish after the load. Its blobs get `settle_seconds` too."""
        settings, post_times_ms = self._settings, self._dishonest.post_times_ms
        sleep_until(max(post_times_ms.values(), default=0) + settings.settle_seconds * 1000)
        start_ms = get_time_ms() - settings.retention_ms
        # A completed state's timestamp is up to one retention later than its app's.
        earliest_ms = start_ms - settings.retention_ms
        blob_ids = [blob_id for blob_id, time_ms in post_times_ms.items() if time_ms > earliest_ms]
        for observer in self._auditor, self._small_block_auditor:
            times_ms = observer.head_times_ms
            blob_ids += sample_blob_ids(
                times_ms, start_ms, settings.end_ms, FINAL_HOLDER_SAMPLE_COUNT
            )
        self._fragment_client.record_fragments("get_fragment", blob_ids)

    def _schedule_dishonest_apps(self) -> list[tuple[int, int, str, str]]:
        """Returns each one's offset from the start in ms, app index, behavior and blob size."""
        settings, apps = self._settings, self._settings.apps
        schedule = [
            (
                max(
                    position * settings.duration_seconds * 1000 // len(indexes),
                    FIRST_RIVAL_OFFSET_MS if behavior in RIVAL_BEHAVIORS else 0,
                ),
                index,
                behavior,
                BLOB_SIZE,
            )
            for indexes, behaviors in (
                (apps.dishonest, BEHAVIORS),
                (apps.chain_attack, CHAIN_BEHAVIORS),
            )
            for position, (index, behavior) in enumerate(zip(indexes, itertools.cycle(behaviors)))
        ]
        for index, seconds in zip(apps.large_blob, settings.large_blob_seconds, strict=True):
            schedule.append((seconds * 1000, index, LARGE_BLOB_BEHAVIOR, settings.large_blob_size))
        return sorted(schedule)

    def _sample_availability(self) -> None:
        """The audits overlap, since each waits its whole timeout while a state is pending."""
        settings, tasks = self._settings, []
        with ThreadPoolExecutor() as pool:
            for due_ms in range(settings.start_ms, settings.end_ms, AVAILABILITY_PERIOD_MS):
                sleep_until(max(due_ms, settings.start_ms + FIRST_AUDIT_OFFSET_MS))
                tasks.append(pool.submit(self._auditor.audit_availability, "availability", 20))
        wait_for_tasks(tasks)

    def _sample_holders(self) -> None:
        """Asks for each hidden blob once, after the publication limit, and for honest blocks."""
        retention_ms, previous_ms = self._settings.retention_ms, 0
        while (due_ms := get_time_ms() + HOLDER_PERIOD_MS) < self._settings.end_ms:
            sleep_until(due_ms)
            latest_ms = due_ms - get_publication_limit_ms(retention_ms)
            times_ms = self._small_block_auditor.head_times_ms
            blob_ids = sample_blob_ids(
                times_ms, due_ms - retention_ms, latest_ms, HOLDER_SAMPLE_COUNT
            )
            blob_ids += [
                blob_id
                for blob_id in self._dishonest.hidden_blob_ids.copy()
                if previous_ms < self._dishonest.post_times_ms[blob_id] <= latest_ms
            ]
            self._fragment_client.record_fragments("sample_fragment", blob_ids)
            previous_ms = latest_ms
