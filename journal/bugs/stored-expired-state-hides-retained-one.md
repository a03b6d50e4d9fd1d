# A replay skipped a retained state behind an expired one that was still stored

**Found by** an independent test of [the first fix](replay-skips-retained-state.md), with app clocks 25 s apart.

**Symptom.** `audit replay --from oldest` reported states 0 to 4 as expired and exited with 0, while `get` returned state 3.

**Cause.** The reader kept only the first stored certificate of each answer. If that had expired too, nothing ended the range before the expired head.

**Fix.** The range ends before the lowest valid stored certificate, expired or not. The next request starts there.

**Test.** `a_stored_expired_state_does_not_hide_a_retained_successor`.
