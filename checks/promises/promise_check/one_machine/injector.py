"""Injects the faults of a schedule on the hosts that this process controls, and logs them."""

import json
import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager
from dataclasses import asdict
from pathlib import Path

from ..faults import AMENDMENT_KINDS, DISK_LOSS_KINDS, REPLACED_OPERATOR_KIND, RESTART_KINDS, Fault
from ..records import get_time_ms, sleep_until
from ..settings import AppIndexes
from .amender import Amender, get_key_file
from .schedule import Step
from .topology import (
    ABANDONING_HOST,
    AUDITOR,
    HOSTS,
    LOAD_HOSTS,
    NARROW_LINK_RULE,
    VALIDATORS,
    Topology,
    run_command,
)
from .validator import Validator

ABANDONED_BLOB_SIZE = 512 * 1024
UNAVAILABLE_EXIT_CODE = 3
CLOCK_OFFSETS_SECONDS = (-60, 60, 86_400)


def exclude_hosts(hosts: Sequence[int]) -> list[int]:
    return [host for host in HOSTS if host not in hosts]


def set_clock(offset_seconds: int) -> None:
    run_command("date", f"--set=@{get_time_ms() / 1000 + offset_seconds:.3f}")


class Injector:
    """`validators` are the local ones. The app after those of `apps` abandons its uploads."""

    def __init__(
        self,
        topology: Topology,
        validators: list[Validator],
        run_directory: Path,
        certda: str,
        apps: AppIndexes,
    ) -> None:
        self._topology, self._validators = topology, validators
        self._run_directory, self._certda, self._apps = run_directory, certda, apps
        self._amender = Amender(topology, run_directory, certda)
        # An amendment can wait for validators to be `ready` until the next one is due.
        self._amendment_queue = ThreadPoolExecutor(1)
        self._log = (run_directory / "faults.jsonl").open("w", buffering=1)
        self._log_lock = threading.Lock()

    def run_step(self, step: Step, load_start_ms: int) -> None:
        """Waits for the step's time, and returns when its fault is removed."""
        sleep_until(load_start_ms + step.start_seconds * 1000)
        if step.kind == "clock_skew" and self._topology.is_one_machine:
            return
        print(f"{step.start_seconds:5} s: {step.kind} on {len(step.hosts)} hosts", flush=True)
        if step.kind == "gateway_crash":
            self._kill_gateway(step.hosts[0])
        elif step.kind == "backup":
            self._apply_action(step, Validator.create_backup)
        elif step.kind == "abandoned_blob":
            self._abandon_blob(step)
        elif step.kind == "published_grants":
            self._publish_grants()
        elif step.kind in AMENDMENT_KINDS:
            self._amendment_queue.submit(self._amend_network, step).result()
        else:
            start_ms = get_time_ms()
            with self._create_fault(step):
                active_ms = get_time_ms()
                time.sleep(step.duration_seconds)
                undo_ms = get_time_ms()
            self._log_fault(step, (start_ms, active_ms, undo_ms))

    def _get_app_directory(self, index: int) -> Path:
        return self._run_directory / "net" / "apps" / f"app-{index}"

    def _kill_gateway(self, host: int) -> None:
        if host in self._topology.local_hosts:
            pid_file = self._run_directory / f"load-{LOAD_HOSTS.index(host)}/writer.pid"
            os.kill(int(pid_file.read_text()), signal.SIGKILL)

    def _publish_grants(self) -> None:
        """Of the apps that may first connect after the admin key has changed."""
        apps = self._apps
        indexes = [*apps.dishonest, *apps.large_blob, *apps.chain_attack, *apps.overloading]
        indexes += [*apps.idle, apps.dropped_grant.stop]
        if AUDITOR in self._topology.local_hosts:
            paths = [self._get_app_directory(index) / "grant.toml" for index in indexes]
            self._amender.publish_grants(paths)

    def _abandon_blob(self, step: Step) -> None:
        """Leaves uncertified fragments on the step's hosts, too few of them for a repair."""
        if ABANDONING_HOST not in self._topology.local_hosts:
            return
        options = [f"--network={self._run_directory}/net/network.toml", "--timeout=3s"]
        options.append(f"--app-dir={self._get_app_directory(self._apps.dropped_grant.stop)}")
        options.append(f"--state-dir={self._run_directory}/abandoning-state")
        command = self._topology.get_command(ABANDONING_HOST, self._certda, "post", "-", *options)
        direction = [ABANDONING_HOST], exclude_hosts(step.hosts)
        with self._topology.filter_packets(outgoing=[direction]):
            blob = os.urandom(ABANDONED_BLOB_SIZE)
            result = subprocess.run(command, input=blob, capture_output=True)
        if result.returncode != UNAVAILABLE_EXIT_CODE:
            raise RuntimeError(f"expected exit code {UNAVAILABLE_EXIT_CODE}, got {result}")
        print(result.stderr.decode(), flush=True)

    def _amend_network(self, step: Step) -> None:
        """A successor has its predecessor's address, so it starts after that one's exit."""

        def replace_validator(validator: Validator) -> None:
            validator.wait_for_retirement()
            validator.wipe_disk()
            get_key_file(self._run_directory, step, validator.index).replace(validator.key_file)

        start_ms = self._amender.amend_network(step, self._validators)
        if step.kind == REPLACED_OPERATOR_KIND:
            self._apply_action(step, replace_validator)
            active_ms = get_time_ms()
            self._apply_action(step, Validator.start_process)
            self._log_fault(step, (start_ms, active_ms, active_ms))
        elif AUDITOR in self._topology.local_hosts:
            end_ms = get_time_ms()
            times_ms = start_ms, end_ms, end_ms, end_ms
            self._write_fault(Fault(step.kind, [], *times_ms, step.retention_seconds))

    def _log_fault(self, step: Step, times_ms: tuple[int, int, int]) -> None:
        """A restart ends at each validator's own launch, so its start-up counts as recovery."""
        for validator in self._select_validators(step):
            if step.kind in DISK_LOSS_KINDS:
                validator.disk_loss_ms = validator.launch_ms
            end_ms = validator.launch_ms if step.kind in RESTART_KINDS else get_time_ms()
            self._write_fault(
                Fault(step.kind, [validator.index], *times_ms, end_ms, step.retention_seconds)
            )

    def _write_fault(self, fault: Fault) -> None:
        with self._log_lock:
            print(json.dumps(asdict(fault)), file=self._log)

    def _select_validators(self, step: Step) -> list[Validator]:
        return [validator for validator in self._validators if validator.index in step.hosts]

    def _apply_action(self, step: Step, action: Callable[[Validator], None]) -> None:
        with ThreadPoolExecutor(len(step.hosts)) as pool:
            list(pool.map(action, self._select_validators(step)))

    def _create_fault(self, step: Step) -> AbstractContextManager[None]:
        """Entering the context injects the fault, and leaving it removes the fault."""
        hosts, other_hosts = step.hosts, exclude_hosts(step.hosts)
        filter_packets = self._topology.filter_packets
        match step.kind:
            case "partition":
                return filter_packets([(hosts, other_hosts), (other_hosts, hosts)])
            case "outbound_partition":
                return filter_packets([(hosts, other_hosts)])
            case "inbound_partition":
                return filter_packets([(other_hosts, hosts)])
            case "half_partition":
                # Each side has half of the load hosts. The auditor reaches both.
                side = [*hosts, *LOAD_HOSTS[: len(LOAD_HOSTS) // 2]]
                other_side = [host for host in (*VALIDATORS, *LOAD_HOSTS) if host not in side]
                return filter_packets([(side, other_side), (other_side, side)])
            case "narrow_link":
                links = [[validator.index] for validator in self._select_validators(step)]
                incoming = [(HOSTS, link) for link in links]
                return filter_packets(incoming, [(link, HOSTS) for link in links], NARROW_LINK_RULE)
            case "pause":
                return self._pause_validators(step)
            case "clock_skew":
                return self._skew_clocks(step)
            case "full_disk":
                return self._fill_disks(step)
            case "hung_disk":
                return self._freeze_disks(step)
            case "bit_flip":
                return self._flip_bits(step)
            case "io_error":
                return self._fail_disks(step)
            case "crash":
                return self._crash_validators(step)
            case "replaced_machine":
                return self._replace_machines(step)
            case "wiped_disk" | "restored_backup" | "rollback" | "byzantine":
                return self._restart_validators(step)
        raise ValueError(f"unknown fault kind {step.kind!r}")

    @contextmanager
    def _pause_validators(self, step: Step) -> Iterator[None]:
        self._apply_action(step, lambda validator: validator.send_signal(signal.SIGSTOP))
        yield
        self._apply_action(step, lambda validator: validator.send_signal(signal.SIGCONT))

    @contextmanager
    def _skew_clocks(self, step: Step) -> Iterator[None]:
        offsets = CLOCK_OFFSETS_SECONDS
        self._apply_action(step, lambda item: set_clock(offsets[item.index % len(offsets)]))
        yield
        self._apply_action(step, lambda _: set_clock(0))

    @contextmanager
    def _fill_disks(self, step: Step) -> Iterator[None]:
        self._apply_action(step, lambda validator: validator.disk.fill_space())
        yield
        self._apply_action(step, lambda validator: validator.disk.free_space())

    @contextmanager
    def _freeze_disks(self, step: Step) -> Iterator[None]:
        with ExitStack() as stack:
            for validator in self._select_validators(step):
                stack.enter_context(validator.disk.freeze_file_system())
            yield

    @contextmanager
    def _flip_bits(self, step: Step) -> Iterator[None]:
        self._apply_action(step, lambda validator: validator.disk.flip_bits())
        yield

    @contextmanager
    def _fail_disks(self, step: Step) -> Iterator[None]:
        """The validators run on a failed disk, until the reboot that the runbook asks for."""
        self._apply_action(step, lambda validator: validator.disk.fail_file_system())
        yield
        self._apply_action(step, Validator.kill_process)
        self._apply_action(step, lambda validator: validator.disk.remount_image())
        self._apply_action(step, Validator.start_process)

    @contextmanager
    def _power_off_machines(self, step: Step) -> Iterator[None]:
        """The peers' connections get no FIN or RST, and the unsynced writes are lost."""

        def power_off_machine(validator: Validator) -> None:
            validator.kill_process()
            validator.disk.fail_file_system()
            self._topology.destroy_sockets(validator.index)
            validator.disk.remount_image()

        with self._topology.filter_packets(outgoing=[(step.hosts, HOSTS)]):
            self._apply_action(step, power_off_machine)
            yield

    @contextmanager
    def _crash_validators(self, step: Step) -> Iterator[None]:
        with self._power_off_machines(step):
            pass
        yield
        self._apply_action(step, Validator.start_process)

    @contextmanager
    def _replace_machines(self, step: Step) -> Iterator[None]:
        with self._power_off_machines(step):
            self._apply_action(step, Validator.wipe_disk)
            yield
        self._apply_action(step, Validator.start_process)

    @contextmanager
    def _restart_validators(self, step: Step) -> Iterator[None]:
        def prepare_validator(validator: Validator) -> None:
            validator.kill_process()
            if step.kind == "wiped_disk":
                validator.wipe_disk()
            elif step.kind == "restored_backup":
                validator.restore_backup()
            elif step.kind == "rollback":
                validator.disk.restore_snapshot()
            else:
                validator.behavior = step.behaviors[validator.index % len(step.behaviors)]

        def start_validator(validator: Validator) -> None:
            # Without `--recover`, the validator must detect the restore by itself.
            is_declared = step.kind == "restored_backup" and validator.index % 2 == 1
            validator.start_process(*["--recover"] * (is_declared or step.kind == "rollback"))

        self._apply_action(step, prepare_validator)
        yield
        self._apply_action(step, start_validator)
