"""Gives a seat new keys with the commands of docs/runbooks.md, and updates the network file."""

import argparse
import json
import subprocess
import tempfile
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from .records import RECOVERY_LIMIT_MS

CONCURRENT_APPROVAL_COUNT = 8
# A validator delays its approval while more than f seats would be changed or not `ready`.
APPROVAL_TIMEOUT_MS = RECOVERY_LIMIT_MS
CERTIFICATION_TIMEOUT_SECONDS = 30

Command = Sequence[str | Path]


def run_certda(certda: Command, *arguments: str | Path) -> dict[str, Any]:
    output = subprocess.check_output([*certda, "--json", *arguments], stdin=subprocess.DEVNULL)
    result: dict[str, Any] = json.loads(output)
    return result


def change_seat_keys(
    certda: Command,
    seat: int,
    key_file: Path,
    operators: Sequence[tuple[Command, Path]],
    retention_seconds: int = 0,
) -> None:
    """Creates `key_file`, and returns once its amendment is certified. Every approval must succeed.

    `certda` runs the program with `--network`. Each of `operators` is the command that runs the
    program on a validator's host, and that validator's configuration file.
    A `retention_seconds` of 0 keeps the retention.
    """
    with tempfile.TemporaryDirectory() as directory:
        public_file, draft_file = Path(directory, "seat.toml"), Path(directory, "draft.toml")
        outputs = f"--output={key_file}", f"--public-output={public_file}"
        run_certda(certda, "keygen", "validator", f"--seat={seat}", *outputs)
        options = [f"--validator={public_file}", f"--output={draft_file}"]
        if retention_seconds:
            options.append(f"--retention={retention_seconds}s")
        draft_hash = run_certda(certda, "network", "amend", *options)["amendment_hash"]

        def approve_draft(operator: tuple[Command, Path]) -> None:
            command, configuration_file = operator
            options = f"--hash={draft_hash}", f"--timeout={APPROVAL_TIMEOUT_MS}ms"
            arguments = draft_file, f"--config={configuration_file}", *options
            run_certda(command, "network", "approve", *arguments)

        with ThreadPoolExecutor(CONCURRENT_APPROVAL_COUNT) as pool:
            list(pool.map(approve_draft, operators))
    deadline = time.monotonic() + CERTIFICATION_TIMEOUT_SECONDS
    while run_certda(certda, "network", "update")["amendment_hash"] != draft_hash:
        if time.monotonic() > deadline:
            raise TimeoutError(f"amendment {draft_hash} is not certified after all approvals")
        time.sleep(0.2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--certda", default="certda")
    parser.add_argument("--network", type=Path, required=True, help="the network file")
    parser.add_argument("--seat", type=int, required=True)
    parser.add_argument("--key-output", type=Path, required=True)
    parser.add_argument("configurations", type=Path, nargs="+", help="of the validators to approve")
    arguments = parser.parse_args()
    operators = [([arguments.certda], path) for path in arguments.configurations]
    certda = [arguments.certda, f"--network={arguments.network}"]
    change_seat_keys(certda, arguments.seat, arguments.key_output, operators)


if __name__ == "__main__":
    main()
