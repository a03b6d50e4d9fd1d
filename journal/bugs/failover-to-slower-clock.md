# A lost header passes the fence of a standby with a slower clock

**Found by** an independent test of the SDK, with a standby host 10 s behind.

**Symptom.** The standby crashes while its replacement is on two of four validators. Every later post gets the final `Equivocated`, and `head` and audits stay pending.

**Cause.** The fence is the denial's timestamp, which the standby chooses. The lost header's timestamp is later, so a validator that denied the sequence votes for that
header's completion. The test shows that a difference of 4 s, within the clock allowance, is enough.

**Fix.** The standby finishes the lost header from its [intent](../intents.md). If that has none, a validator that accepts the replacement's intent refuses the lost header at any timestamp.

**Test.** `a_chain_continues_after_a_failover_to_a_slower_clock`, for both cases.
