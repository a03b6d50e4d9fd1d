"""An auditor on the command line: validator states, replays, reads and availability."""

import json
import random
import subprocess
import tarfile
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

from .records import REPLAY_BLOCK_COUNT, Call, CallLog, get_time_ms, hash_content
from .writer import RETRY_DELAY_SECONDS

EXIT_OUTCOMES = {0: "ok", 3: "unavailable", 4: "not_found", 5: "invalid_encoding"}
STATE_LETTERS = {"ready": "R", "repairing": "r", "catching_up": "c"}
FULL_DISK_PROBLEM = "disk is full"
# A proof is as large as its blob. Of those above this size, each blob's first is recorded.
MAX_REPEATED_PROOF_BYTES = 2**20


@dataclass
class Observer:
    command: list[str]
    log: CallLog
    # The blob id of each head that `audit_apps` has read, with the time of the first such read.
    head_times_ms: dict[str, int] = field(default_factory=dict)
    _proven_blob_ids: set[str] = field(default_factory=set)

    def run_command(self, call: Call, *arguments: str) -> str:
        """Fills the times and the outcome of `call`, and returns the standard output."""
        call.start_ms = get_time_ms()
        result = subprocess.run([*self.command, *arguments], capture_output=True, text=True)
        call.end_ms = get_time_ms()
        call.outcome = EXIT_OUTCOMES.get(result.returncode, f"exit_{result.returncode}")
        if result.returncode:
            call.detail = result.stderr[-2000:]
        # Exit code 4 stands for two results, which only the message distinguishes.
        if call.outcome == "not_found" and "not found" not in result.stderr:
            call.outcome = "expired"
        return result.stdout

    def retry_command(self, template: Call, end_ms: int, *arguments: str) -> str | None:
        """Logs each attempt. Returns the output, or `None` without a success by `end_ms`."""
        while get_time_ms() <= end_ms:
            call = replace(template)
            output = self.run_command(call, *arguments)
            self.log.append_call(call)
            if call.outcome == "ok":
                return output
            time.sleep(RETRY_DELAY_SECONDS)
        return None

    def poll_states(self, end_ms: int, on_ready: Callable[[list[int]], object]) -> None:
        """Logs one letter for each validator, with `-` for an unreachable one.

        The `backlog` call has `R` only for a validator that is ready and has nothing to repair.
        The `memory` call has each resident size in MiB, which thus outlives a lost machine.
        A `full_disk` call names one validator that reported that problem.
        A `recovery` call has what the validators that are not ready wait for, by their indexes.
        `on_ready` gets the indexes of those that have become ready since the previous poll.
        """
        previous_states = ""
        while get_time_ms() < end_ms:
            call = Call("status")
            reports = json.loads(self.run_command(call, "status", "--timeout", "2s") or "[]")
            call.detail = "".join(STATE_LETTERS.get(report["state"], "-") for report in reports)
            self.log.append_call(call)
            changes = enumerate(zip(previous_states, call.detail, strict=False))
            on_ready([index for index, (earlier, later) in changes if earlier != later == "R"])
            previous_states = call.detail
            letters = "".join(
                "R" if report["state"] == "ready" and not report["repair_backlog"] else "-"
                for report in reports
            )
            self.log.append_call(replace(call, operation="backlog", detail=letters))
            sizes = " ".join(str(report.get("resident_bytes", 0) >> 20) for report in reports)
            self.log.append_call(replace(call, operation="memory", detail=sizes))
            waits = {item["index"]: item["recovery"] for item in reports if item.get("recovery")}
            if waits:
                self.log.append_call(replace(call, operation="recovery", detail=json.dumps(waits)))
            for report in reports:
                if FULL_DISK_PROBLEM in (report.get("problem") or ""):
                    index = report["index"]
                    self.log.append_call(
                        replace(call, operation="full_disk", validator_index=index, detail="")
                    )
            time.sleep(1)

    def audit_availability(self, operation: str, sample_count: int) -> None:
        call = Call(operation)
        output = self.run_command(call, "audit", "availability", "--samples", str(sample_count))
        if output:
            summary = json.loads(output)
            summary["failed_validators"] = summary["failed_validators"][:5]
            call.detail = json.dumps(summary)
        self.log.append_call(call)

    def audit_apps(self, app_ids: list[str], end_ms: int) -> None:
        while get_time_ms() < end_ms:
            app_id = random.choice(app_ids)
            if summary := self.read_head(app_id):
                self.head_times_ms.setdefault(summary["blob_id"], get_time_ms())
                self.read_by_certificate(summary["certificate"], summary["blob_id"])
                last_sequence = summary["sequence"]
                first_sequence = max(0, last_sequence - REPLAY_BLOCK_COUNT + 1)
                call = Call("replay", app_id=app_id, sequence=last_sequence)
                self.replay_chain(call, f"--from={first_sequence}", f"--to={last_sequence}")
            time.sleep(1)

    def read_head(self, app_id: str) -> dict[str, Any]:
        """Returns the printed fields, or none after an error."""
        call = Call("get_head", app_id=app_id)
        output = self.run_command(call, "head", "--app-id", app_id)
        summary: dict[str, Any] = json.loads(output or "{}")
        call.artifact = summary.get("certificate", "")
        self.log.append_call(call)
        return summary

    def read_by_certificate(self, certificate: str, blob_id: str) -> None:
        with tempfile.TemporaryDirectory() as directory:
            certificate_file, blob_file, proof_file = (
                Path(directory, name) for name in ("certificate", "blob", "proof")
            )
            certificate_file.write_text(certificate)
            call = Call("get_by_certificate", blob_id=blob_id, artifact=certificate)
            options = [f"--certificate={certificate_file}", f"--output={blob_file}"]
            self.run_command(call, "get", *options, f"--proof={proof_file}")
            if blob_file.exists():
                call.content_hash = hash_content(blob_file.read_bytes())
            self.log.append_call(call)
            if proof_file.exists() and (
                blob_id not in self._proven_blob_ids
                or proof_file.stat().st_size <= MAX_REPEATED_PROOF_BYTES
            ):
                self._proven_blob_ids.add(blob_id)
                proof = proof_file.read_bytes().hex()
                self.log.append_call(
                    Call("get_proof", blob_id=blob_id, start_ms=call.start_ms, artifact=proof)
                )

    def replay_chain(self, call: Call, *options: str) -> None:
        """Logs `call`, and each exported block as a read with the same times."""
        with tempfile.TemporaryDirectory() as directory:
            options += f"--app-id={call.app_id}", f"--output-dir={directory}"
            self.run_command(call, "audit", "replay", *options)
            self.log.append_call(call)
            files = read_export(Path(directory))
        for name, content in files.items():
            path = Path(name)
            if path.suffix == ".blob":
                block = Call("replay_block", app_id=path.parent.name, sequence=int(path.stem))
                block.start_ms, block.end_ms = call.start_ms, call.end_ms
                block.content_hash = hash_content(content)
                block.artifact = files[str(path.with_suffix(".certificate"))].hex()
                self.log.append_call(block)


def read_export(directory: Path) -> dict[str, bytes]:
    """Returns the files of the sealed parts by their names."""
    files = {}
    for path in directory.glob("part-*.tar"):
        with tarfile.open(path) as part:
            for member in part:
                if file := part.extractfile(member):
                    files[member.name] = file.read()
    return files
