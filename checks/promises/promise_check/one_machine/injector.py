"""Injects the faults of a schedule, and writes the fault log."""

import json
import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from dataclasses import asdict
from pathlib import Path

from ..faults import RESTART_KINDS, Fault
from ..operators import change_seat_keys
from ..records import get_time_ms, sleep_until
from .schedule import Step
from .topology import (
    ABANDONING_HOST,
    AUDITOR,
    HOSTS,
    LOAD_HOSTS,
    VALIDATORS,
    PacketFilter,
    destroy_sockets,
    get_host_command,
)
from .validator import Validator

ABANDONED_BLOB_SIZE = 512 * 1024
UNAVAILABLE_EXIT_CODE = 3


def exclude_hosts(hosts: Sequence[int]) -> list[int]:
    return [host for host in HOSTS if host not in hosts]


@contextmanager
def drop_packets(*directions: tuple[Sequence[int], Sequence[int]]) -> Iterator[None]:
    packet_filter = PacketFilter(*directions)
    yield
    packet_filter.remove_rules()


class Injector:
    """`post_command` posts its standard input as an app that no recorder uses."""

    def __init__(
        self, validators: list[Validator], run_directory: Path, certda: str, post_command: list[str]
    ) -> None:
        self._certda = certda
        self._post_command = post_command
        self._validators = validators
        self._run_directory = run_directory
        self._log = (run_directory / "faults.jsonl").open("w", buffering=1)
        self._log_lock = threading.Lock()

    def run_step(self, step: Step, load_start_ms: int) -> None:
        """Waits for the step's time, and returns when its fault is removed."""
        sleep_until(load_start_ms + step.start_seconds * 1000)
        print(f"{step.start_seconds:5} s: {step.kind} on {len(step.hosts)} hosts", flush=True)
        if step.kind == "gateway_crash":
            pid_file = self._run_directory / f"load-{LOAD_HOSTS.index(step.hosts[0])}/writer.pid"
            os.kill(int(pid_file.read_text()), signal.SIGKILL)
        elif step.kind == "backup":
            self._apply_action(step, Validator.create_backup)
        elif step.kind == "abandoned_blob":
            self._abandon_blob(step)
        else:
            start_ms = get_time_ms()
            with self._create_fault(step):
                active_ms = get_time_ms()
                time.sleep(step.duration_seconds)
                undo_ms = get_time_ms()
            self._log_fault(step, (start_ms, active_ms, undo_ms))

    def _abandon_blob(self, step: Step) -> None:
        """Leaves uncertified fragments on the step's hosts, too few of them for a repair."""
        command = get_host_command(ABANDONING_HOST, *self._post_command, "--timeout=3s")
        with drop_packets(([ABANDONING_HOST], exclude_hosts(step.hosts))):
            blob = os.urandom(ABANDONED_BLOB_SIZE)
            result = subprocess.run(command, input=blob, capture_output=True)
        if result.returncode != UNAVAILABLE_EXIT_CODE:
            raise RuntimeError(f"expected exit code {UNAVAILABLE_EXIT_CODE}, got {result}")
        print(result.stderr.decode(), flush=True)

    def _log_fault(self, step: Step, times_ms: tuple[int, int, int]) -> None:
        """A restart ends at each validator's own launch, so its start-up counts as recovery."""
        ends = [([] if step.kind == "rotated_key" else list(step.hosts), get_time_ms())]
        if step.kind in RESTART_KINDS:
            ends = [([host], self._validators[host].launch_ms) for host in step.hosts]
        with self._log_lock:
            for hosts, end_ms in ends:
                fault = Fault(step.kind, hosts, *times_ms, end_ms, step.retention_seconds)
                print(json.dumps(asdict(fault)), file=self._log)

    def _apply_action(self, step: Step, action: Callable[[Validator], None]) -> None:
        with ThreadPoolExecutor(len(step.hosts)) as pool:
            list(pool.map(action, (self._validators[host] for host in step.hosts)))

    def _create_fault(self, step: Step) -> AbstractContextManager[None]:
        """Entering the context injects the fault, and leaving it removes the fault."""
        hosts, other_hosts = step.hosts, exclude_hosts(step.hosts)
        match step.kind:
            case "partition":
                return drop_packets((hosts, other_hosts), (other_hosts, hosts))
            case "outbound_partition":
                return drop_packets((hosts, other_hosts))
            case "inbound_partition":
                return drop_packets((other_hosts, hosts))
            case "half_partition":
                # Each side has half of the load hosts. The auditor reaches both.
                side = [*hosts, *LOAD_HOSTS[: len(LOAD_HOSTS) // 2]]
                other_side = [host for host in (*VALIDATORS, *LOAD_HOSTS) if host not in side]
                return drop_packets((side, other_side), (other_side, side))
            case "pause":
                return self._pause_validators(step)
            case "full_disk":
                return self._fill_disks(step)
            case "crash":
                return self._crash_validators(step)
            case "replaced_machine":
                return self._replace_machines(step)
            case "replaced_operator":
                return self._replace_operator(step)
            case "rotated_key":
                return self._rotate_key(step)
            case "wiped_disk" | "restored_backup" | "byzantine":
                return self._restart_validators(step)
        raise ValueError(f"unknown fault kind {step.kind!r}")

    @contextmanager
    def _pause_validators(self, step: Step) -> Iterator[None]:
        self._apply_action(step, lambda validator: validator.send_signal(signal.SIGSTOP))
        yield
        self._apply_action(step, lambda validator: validator.send_signal(signal.SIGCONT))

    @contextmanager
    def _fill_disks(self, step: Step) -> Iterator[None]:
        self._apply_action(step, Validator.fill_disk)
        yield
        self._apply_action(step, Validator.free_disk)

    @contextmanager
    def _power_off_machines(self, step: Step) -> Iterator[None]:
        """As in a power loss, the peers' connections get no FIN or RST."""
        with drop_packets((step.hosts, HOSTS)):
            self._apply_action(step, Validator.kill_process)
            self._apply_action(step, lambda validator: destroy_sockets(validator.index))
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

    def _change_keys(self, step: Step, key_file: Path, operators: Sequence[Validator]) -> None:
        """The operators of Byzantine validators do not approve."""
        certda = self._certda, f"--state-dir={self._run_directory}/operator-state"
        approvers = [
            (get_host_command(validator.index, *certda), validator.configuration_file)
            for validator in operators
            if not validator.behavior
        ]
        network_option = f"--network={self._run_directory}/net/network.toml"
        command = get_host_command(AUDITOR, *certda, network_option)
        change_seat_keys(command, step.hosts[0], key_file, approvers, step.retention_seconds)

    @contextmanager
    def _rotate_key(self, step: Step) -> Iterator[None]:
        key_file = Path(f"{self._validators[step.hosts[0]].key_file}.next")
        self._change_keys(step, key_file, self._validators)
        yield

    @contextmanager
    def _replace_operator(self, step: Step) -> Iterator[None]:
        """The successor has the same address, so it starts after its predecessor's exit."""
        validator = self._validators[step.hosts[0]]
        key_file = validator.key_file.with_name("successor.key")
        others = [other for other in self._validators if other is not validator]
        self._change_keys(step, key_file, others)
        validator.wait_for_retirement()
        validator.wipe_disk()
        key_file.replace(validator.key_file)
        yield
        validator.start_process()

    @contextmanager
    def _restart_validators(self, step: Step) -> Iterator[None]:
        def prepare_validator(validator: Validator) -> None:
            validator.kill_process()
            if step.kind == "wiped_disk":
                validator.wipe_disk()
            elif step.kind == "restored_backup":
                validator.restore_backup()
            else:
                validator.behavior = step.behaviors[validator.index % len(step.behaviors)]

        def start_validator(validator: Validator) -> None:
            # Without `--recover`, the validator must detect the restore by itself.
            is_declared = step.kind == "restored_backup" and validator.index % 2 == 1
            validator.start_process(*["--recover"] * is_declared)

        self._apply_action(step, prepare_validator)
        yield
        self._apply_action(step, start_validator)
