"""Carries out the amendments of a schedule. The auditor's host drafts and publishes them."""

import json
import shutil
import threading
import time
import urllib.request
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

from ..admin import NEXT_ADMIN_KEY_NAME
from ..faults import EXCUSED_RECOVERY_MS, REPLACED_ADMIN_KIND, REPLACED_OPERATOR_KIND
from ..operators import (
    APPROVAL_TIMEOUT_MS,
    CERTIFICATION_TIMEOUT_MS,
    CONCURRENT_APPROVAL_COUNT,
    Command,
    Operator,
    approve_draft,
    create_seat_keys,
    draft_amendment,
    run_certda,
    wait_for_amendment,
)
from ..records import get_time_ms
from .schedule import Step
from .topology import AUDITOR, Topology
from .validator import Validator

AMENDMENT_TIMEOUT_MS = APPROVAL_TIMEOUT_MS + CERTIFICATION_TIMEOUT_MS
DOWNLOAD_INTERVAL_SECONDS = 0.25
DOWNLOAD_TIMEOUT_SECONDS = 5


def get_key_file(run_directory: Path, step: Step, seat: int) -> Path:
    """Its public file has the suffix `.toml`."""
    return run_directory / "net" / "next-keys" / f"{step.start_seconds}-{seat}.key"


def create_keys(certda: Command, run_directory: Path, step: Step) -> None:
    """All keys exist before the run, so that hosts exchange only drafts and network files."""
    if step.kind == REPLACED_ADMIN_KIND:
        key_file = run_directory / "net" / NEXT_ADMIN_KEY_NAME
        outputs = f"--output={key_file}", f"--public-output={key_file.with_suffix('.toml')}"
        run_certda(certda, "keygen", "admin", *outputs)
    for seat in step.hosts:
        key_file = get_key_file(run_directory, step, seat)
        key_file.parent.mkdir(exist_ok=True)
        create_seat_keys(certda, seat, key_file, key_file.with_suffix(".toml"))


def replace_file(path: Path, text: str) -> None:
    temporary_file = path.with_name(f"{path.name}.{threading.get_ident()}")
    temporary_file.write_text(text)
    temporary_file.replace(path)


class Amender:
    def __init__(self, topology: Topology, run_directory: Path, certda: str) -> None:
        self._topology, self._run_directory = topology, run_directory
        self._network_file = run_directory / "net" / "network.toml"
        self._certda = certda, f"--state-dir={run_directory}/operator-state"
        option = f"--network={self._network_file}"
        self._drafter = topology.get_command(AUDITOR, *self._certda, option)

    def publish_grants(self, grant_files: Sequence[Path]) -> None:
        """`--keep-all-grants` keeps only the grants that the validators know."""
        with ThreadPoolExecutor(CONCURRENT_APPROVAL_COUNT) as pool:
            list(
                pool.map(
                    lambda path: run_certda(self._drafter, "app", "publish", path), grant_files
                )
            )

    def amend_network(self, step: Step, validators: Sequence[Validator]) -> int:
        """Returns, once the amendment is in force, the last time at which it certainly was not.

        Each of `validators` approves, unless it is Byzantine or loses its seat.
        """
        topology = self._topology
        operators = []
        for validator in validators:
            is_changed = validator.index in step.hosts
            if is_changed and step.kind == "rotated_key":
                key_file = get_key_file(self._run_directory, step, validator.index)
                shutil.copy(key_file, f"{validator.key_file}.next")
            if not validator.behavior and not (is_changed and step.kind == REPLACED_OPERATOR_KIND):
                command = topology.get_command(validator.index, *self._certda)
                may_be_recovering = get_time_ms() < validator.disk_loss_ms + EXCUSED_RECOVERY_MS
                operators.append(Operator(command, validator.configuration_file, may_be_recovering))
        if AUDITOR in topology.local_hosts:
            threading.Thread(target=self._publish_amendment, args=(step,), daemon=True).start()
        draft = self._download_json(f"{step.start_seconds}-draft.json", AMENDMENT_TIMEOUT_MS)
        draft_file = self._run_directory / f"draft-{step.start_seconds}.toml"
        draft_file.write_text(draft["text"])
        approve_draft(operators, draft_file, draft["hash"])
        # One of several hosts does not know when the others' approvals have ended.
        timeout_ms = CERTIFICATION_TIMEOUT_MS if topology.is_one_machine else AMENDMENT_TIMEOUT_MS
        result = self._download_json(f"{step.start_seconds}-result.json", timeout_ms)
        if AUDITOR not in topology.local_hosts:
            replace_file(self._network_file, result["network"])
        return int(result["start_ms"])

    def _list_options(self, step: Step) -> list[str]:
        key_files = [get_key_file(self._run_directory, step, seat) for seat in step.hosts]
        options = [f"--validator={key_file.with_suffix('.toml')}" for key_file in key_files]
        if step.kind == REPLACED_ADMIN_KIND:
            public_file = self._network_file.with_name(NEXT_ADMIN_KEY_NAME).with_suffix(".toml")
            options += [f"--admin={public_file}", "--keep-all-grants"]
        if step.retention_seconds:
            options.append(f"--retention={step.retention_seconds}s")
        return options

    def _publish_amendment(self, step: Step) -> None:
        prefix = self._run_directory / "amendments" / str(step.start_seconds)
        draft_file = Path(f"{prefix}-draft.toml")
        draft_hash = draft_amendment(self._drafter, draft_file, *self._list_options(step))
        draft = {"hash": draft_hash, "text": draft_file.read_text()}
        replace_file(Path(f"{prefix}-draft.json"), json.dumps(draft))
        start_ms = wait_for_amendment(self._drafter, draft_hash, AMENDMENT_TIMEOUT_MS)
        result = {"start_ms": start_ms, "network": self._network_file.read_text()}
        replace_file(Path(f"{prefix}-result.json"), json.dumps(result))

    def _download_json(self, name: str, timeout_ms: int) -> Any:
        url, deadline_ms = f"{self._topology.amendments_url}/{name}", get_time_ms() + timeout_ms
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while get_time_ms() < deadline_ms:
            with suppress(OSError), opener.open(url, timeout=DOWNLOAD_TIMEOUT_SECONDS) as response:
                return json.load(response)
            time.sleep(DOWNLOAD_INTERVAL_SECONDS)
        raise TimeoutError(f"{url} was not published within {timeout_ms} ms")
