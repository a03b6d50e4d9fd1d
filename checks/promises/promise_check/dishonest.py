"""Runs the test kit's dishonest apps, and reads whatever they got certified."""

import json
import tempfile
from pathlib import Path

from .observer import MAX_REPEATED_PROOF_BYTES, Observer
from .records import Call, get_time_ms, sleep_until

BEHAVIORS = [
    "equivocation",
    "inconsistent-fragments",
    "hidden-state",
    "skipped-predecessor",
    "rival-header",
    "hidden-blob",
    "non-zero-padding",
    "forged-predecessor",
    "equivocation",
    "hidden-invalid-blob",
    "undispersed-blob",
    "bad-certificates",
    "foreign-replay",
]
# Each reader records a proof of about this size for each invalid blob.
BLOB_SIZE = "8KiB"
# Only the auditor reads these, and records one proof of each.
LARGE_BLOB_SIZE = "16MiB"
LARGE_BLOB_BEHAVIOR = "inconsistent-fragments"
READ_AGES = (0.0, 0.1, 0.4, 0.8)


def run_dishonest_app(
    testkit: Observer,
    auditor: Observer,
    directory: Path,
    behavior: str,
    blob_size: str,
    end_ms: int,
    retention_ms: int,
) -> dict[str, int]:
    """Runs one behavior, and reads its certified blobs at each of `READ_AGES` of the retention.

    Returns the ids of those blobs, each with the time at which the app reported it.
    """
    call = Call(f"dishonest_app:{behavior}")
    options = [f"--behavior={behavior}", f"--app-dir={directory}", f"--size={blob_size}"]
    output = testkit.run_command(call, "dishonest-app", *options)
    testkit.log.append_call(call)
    if not output:
        return {}
    report = json.loads(output)
    app_id = report["app_id"]
    for request in report["invalid_requests"]:
        testkit.log.append_call(Call("invalid_request", app_id=app_id, detail=json.dumps(request)))
    for entry in report["certificates"]:
        testkit.log.append_call(
            Call("dishonest_post", app_id=app_id, artifact=entry["certificate"], detail=behavior)
        )
    for age in READ_AGES:
        sleep_until(min(end_ms, call.end_ms + int(age * retention_ms)))
        for entry in report["certificates"]:
            auditor.read_by_certificate(entry["certificate"], entry["blob_id"])
        if age == READ_AGES[1]:
            record_replay_proofs(auditor, app_id)
        if get_time_ms() >= end_ms:
            break
    return {entry["blob_id"]: call.end_ms for entry in report["certificates"]}


def record_replay_proofs(auditor: Observer, app_id: str) -> None:
    with tempfile.TemporaryDirectory() as directory:
        call = Call("dishonest_replay", app_id=app_id)
        options = [f"--app-id={app_id}", f"--output-dir={directory}", "--timeout=5s"]
        auditor.run_command(call, "audit", "replay", *options)
        auditor.log.append_call(call)
        for path in Path(directory, app_id).glob("*.proof"):
            if path.stat().st_size <= MAX_REPEATED_PROOF_BYTES:
                auditor.log.append_call(Call("replay_proof", artifact=path.read_bytes().hex()))
