# A second failover signs a replaced header again

**Found by** an independent test of the SDK, on four correct validators with correct clocks.

**Symptom.** Three hosts crash in turn during one sequence, while one validator at a time is paused. Every later post gets the final `Equivocated`, and `head` and audits stay pending.

**Cause.** Header X reaches validator 0, and its replacement R validator 1. The third host sees only X, and signs it with a new timestamp, which passes the fences.
Validator 2 votes for it. After a restart that writer prefers R, which validator 3 votes for. The locks are then split two against two.

**Open.** The fence is a timestamp that any later signature passes. The planned fix replaces it with rounds, as in Paxos's first phase: q validators promise an app-signed
counter and report their locks before a header is proposed. That changes a voting rule, and has not been model-checked.

One shortcut was rejected: a validator that has denied a sequence votes only for replacements. Fewer than q denials would then block a header that can no longer be replaced.

**Test.** `known_issue_a_chain_continues_after_two_interrupted_failovers`, which is expected to fail.
