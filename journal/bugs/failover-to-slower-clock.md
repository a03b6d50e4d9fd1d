# A lost header passes the fence of a standby with a slower clock

**Found by** an independent test of the SDK, with a standby host 10 s behind.

**Symptom.** The standby crashes while its replacement is on two of four validators. Every later post gets the final `Equivocated`, and `head` and audits stay pending.

**Cause.** The fence is the denial's timestamp, which the standby chooses. The lost header's timestamp is later, so a validator that denied the sequence votes for that
header's completion. The test shows that a difference of 4 s, within the clock allowance, is enough.

**Open.** The planned fix is [rounds](failover-revives-replaced-header.md), which use no clock.

**Test.** `known_issue_a_chain_continues_after_a_failover_to_a_slower_clock`, which is expected to fail.
