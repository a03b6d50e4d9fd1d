# A second failover signs a replaced header again

**Found by** an independent test of the SDK, on four correct validators with correct clocks.

**Symptom.** Three hosts crash in turn during one sequence, while one validator at a time is paused. Every later post gets the final `Equivocated`, and `head` and audits stay pending.

**Cause.** Header X reaches validator 0, and its replacement R validator 1. The third host sees only X, and signs it with a new timestamp, which passes the fences.
Validator 2 votes for it. After a restart that writer prefers R, which validator 3 votes for. The locks are then split two against two.

**Fix.** Writers agree on a header through [rounds and intents](../intents.md), at one more round trip for each state. The second host now finishes X. If X has no intent, it signs R
only after a quorum has accepted R's, so the third host finishes R.

One shortcut was rejected: a validator that has denied a sequence votes only for replacements. Fewer than q denials would then block a header that can no longer be replaced.

**Test.** `a_chain_continues_after_two_interrupted_failovers`, for X with and without an intent.
