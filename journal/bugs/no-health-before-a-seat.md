# A validator that waited for its seat served no `/health`

**Symptom.** A successor can wait for days for its amendment, and a probe could not tell that from a crash.

**Cause.** The monitoring port was bound only after the store had opened, which needs the seat.

**Fix.** During the wait, `/health` returns 200. `/ready` and `/metrics` return 503, so the alert for a missing validator still fires. A taken port is only a warning, since the predecessor may run on the same host.

**Test.** `a_validator_that_waits_for_its_seat_is_healthy_and_not_ready`.
