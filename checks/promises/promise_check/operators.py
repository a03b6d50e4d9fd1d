"""Gives a seat new keys with the commands of docs/runbooks.md, and updates the network file."""

import argparse
import json
import subprocess
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from .records import RECOVERY_LIMIT_MS, get_time_ms

CONCURRENT_APPROVAL_COUNT = 8
# A validator delays its approval while more than f seats would be changed or not `ready`.
APPROVAL_TIMEOUT_MS = RECOVERY_LIMIT_MS
CERTIFICATION_TIMEOUT_MS = 30_000
POLL_INTERVAL_SECONDS = 0.5

Command = Sequence[str | Path]


@dataclass(frozen=True)
class Operator:
    """`certda` runs the program on the validator's host.

    A validator that recovers from a disk loss closes the attempts from before its recovery.
    """

    certda: Command
    configuration_file: Path
    may_be_recovering: bool = False


def run_certda(certda: Command, *arguments: str | Path) -> dict[str, Any]:
    output = subprocess.check_output([*certda, "--json", *arguments], stdin=subprocess.DEVNULL)
    result: dict[str, Any] = json.loads(output)
    return result


def create_seat_keys(certda: Command, seat: int, key_file: Path, public_file: Path) -> None:
    outputs = f"--output={key_file}", f"--public-output={public_file}"
    run_certda(certda, "keygen", "validator", f"--seat={seat}", *outputs)


def draft_amendment(certda: Command, draft_file: Path, *options: str) -> str:
    """Returns the amendment's hash."""
    result = run_certda(certda, "network", "amend", *options, f"--output={draft_file}")
    return str(result["amendment_hash"])


def approve_draft(operators: Sequence[Operator], draft_file: Path, draft_hash: str) -> None:
    """Every approval must succeed, unless a recovery has closed the draft's attempt."""

    def run_approval(operator: Operator) -> None:
        options = f"--hash={draft_hash}", f"--timeout={APPROVAL_TIMEOUT_MS}ms"
        arguments = draft_file, f"--config={operator.configuration_file}", *options
        command = [*operator.certda, "network", "approve", *arguments]
        result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True)
        if result.returncode and not (operator.may_be_recovering and "is closed" in result.stderr):
            raise RuntimeError(f"{command} exited with {result.returncode}: {result.stderr[-300:]}")

    with ThreadPoolExecutor(CONCURRENT_APPROVAL_COUNT) as pool:
        list(pool.map(run_approval, operators))


def wait_for_amendment(certda: Command, draft_hash: str, timeout_ms: int) -> int:
    """Updates the network file. Returns when the last poll that saw the previous epoch began."""
    start_ms = poll_ms = previous_poll_ms = get_time_ms()
    while run_certda(certda, "network", "update")["amendment_hash"] != draft_hash:
        if get_time_ms() > start_ms + timeout_ms:
            raise TimeoutError(f"amendment {draft_hash} is not certified after {timeout_ms} ms")
        time.sleep(POLL_INTERVAL_SECONDS)
        previous_poll_ms, poll_ms = poll_ms, get_time_ms()
    return previous_poll_ms


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--certda", default="certda")
    parser.add_argument("--network", type=Path, required=True, help="the network file")
    parser.add_argument("--seat", type=int, required=True)
    parser.add_argument("--key-output", type=Path, required=True)
    parser.add_argument("configurations", type=Path, nargs="+", help="of the validators to approve")
    arguments = parser.parse_args()
    operators = [Operator([arguments.certda], path) for path in arguments.configurations]
    certda = [arguments.certda, f"--network={arguments.network}"]
    with tempfile.TemporaryDirectory() as directory:
        public_file, draft_file = Path(directory, "seat.toml"), Path(directory, "draft.toml")
        create_seat_keys(certda, arguments.seat, arguments.key_output, public_file)
        draft_hash = draft_amendment(certda, draft_file, f"--validator={public_file}")
        approve_draft(operators, draft_file, draft_hash)
    wait_for_amendment(certda, draft_hash, CERTIFICATION_TIMEOUT_MS)


if __name__ == "__main__":
    main()
