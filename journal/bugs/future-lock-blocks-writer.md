# A lock with a future timestamp defeated the writer's clock correction

Found by independent tests of the core and of the SDK.

**Symptom.** An app and one validator shared a clock that was an hour ahead. Once that validator had locked a header, all the app's writes were outside
the other validators' vote window, even after the clock was repaired.

**Cause.** The writer signs nothing earlier than the locks that it has seen. It ignored locks from a wrong clock, but judged them once, by its own uncorrected clock,
and the minimum never fell.

**Fix.** Each signature checks the minimum against the corrected clock, and discards one beyond the allowance. It costs nothing.

**Test.** `a_lock_with_a_future_timestamp_does_not_prevent_the_clock_correction`.
