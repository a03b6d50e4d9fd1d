"""Checks recorded calls against the promises. Prints JSON, and exits with 1 on a violation."""

import argparse
import gc
import json
import sys
from collections.abc import Callable, Iterator
from dataclasses import asdict, replace
from pathlib import Path

from . import (
    app_faults,
    coverage,
    epochs,
    events,
    holders,
    liveness,
    range_proofs,
    safety,
    writer_changes,
)
from .faults import read_faults
from .history import CLOCK_ERROR_MS, History, Violation
from .network import Network
from .records import read_calls
from .summary import summarize_history

EXAMPLE_COUNT = 5
CHECKS: list[Callable[[History], Iterator[Violation]]] = [
    safety.check_certificates,
    safety.check_subjects,
    safety.check_blob_ids,
    safety.check_one_result,
    safety.check_proofs,
    range_proofs.check_range_proofs,
    safety.check_one_state,
    safety.check_retries,
    safety.check_denials,
    safety.check_heads,
    safety.check_abstentions,
    safety.check_invalid_requests,
    liveness.check_progress,
    liveness.check_resumption,
    liveness.check_retrieval,
    liveness.check_read_availability,
    liveness.check_replays,
    liveness.check_uptime,
    liveness.check_readiness,
    liveness.check_early_readiness,
    liveness.check_disk_space,
    liveness.check_recovery,
    holders.check_holders,
    holders.check_sampled_holders,
    app_faults.check_publication,
    app_faults.check_sequence_gaps,
    app_faults.check_takeovers,
    app_faults.check_overload,
    writer_changes.check_post_outcomes,
    writer_changes.check_preconditions,
    writer_changes.check_synchronization,
    writer_changes.check_revocations,
    writer_changes.check_delegations,
    epochs.check_amendments,
    epochs.check_epoch_order,
    epochs.check_admin_change,
    events.check_event_order,
    events.check_expired_events,
    events.check_event_delivery,
    coverage.check_coverage,
]


def describe_violation(violation: Violation) -> dict[str, object]:
    call = violation.call and asdict(
        replace(
            violation.call,
            artifact=violation.call.artifact[:500],
            detail=violation.call.detail[:1000],
        )
    )
    return {"message": violation.message, "call": call}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--network", type=Path, required=True, help="the latest network file")
    parser.add_argument("--faults", type=Path, required=True, help="the fault log")
    parser.add_argument("--violations", type=Path, help="write all of them here, as JSON Lines")
    parser.add_argument(
        "--clock-error-ms",
        type=int,
        default=CLOCK_ERROR_MS,
        help="between clients; 0 on one machine",
    )
    parser.add_argument("records", type=Path, nargs="+", help="calls.jsonl files, plain or .xz")
    arguments = parser.parse_args()
    # A collection would visit millions of live objects, and copy their pages in each worker.
    gc.disable()
    history = History(
        Network.parse_toml(arguments.network.read_text()),
        (call for path in arguments.records for call in read_calls(path)),
        read_faults(arguments.faults),
        arguments.clock_error_ms,
    )
    results = {}
    for check in CHECKS:
        results[check.__name__] = list(check(history))
        print(f"{check.__name__}: {len(results[check.__name__])} violations", file=sys.stderr)
    if arguments.violations:
        with arguments.violations.open("w") as output:
            for name, violations in results.items():
                for violation in violations:
                    print(json.dumps({"check": name, **describe_violation(violation)}), file=output)
    report = summarize_history(history)
    report["violation_counts"] = {name: len(violations) for name, violations in results.items()}
    report["violation_examples"] = {
        name: [describe_violation(violation) for violation in violations[:EXAMPLE_COUNT]]
        for name, violations in results.items()
        if violations
    }
    print(json.dumps(report, indent=1))
    return int(any(results.values()))


if __name__ == "__main__":
    sys.exit(main())
