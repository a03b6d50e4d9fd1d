# A lost header blocks its chain while a validator is silent

**Found by** the analysis in [the replacement's design](../replacement.md).

**Symptom.** An app loses its directory while a header and its fragment are on one of four validators, and another validator is silent. Every post gets `PendingUnrecoverable` until that one answers.

**Cause.** `post_block` sends the header with the fragments, so it can be locked while fewer than k validators hold its blob. It can then only be replaced, which takes q denials.
Its holders refuse, so with c validators silent, more than f - c holders block it.

**Open.** The planned fix is that a writer signs a header only after q validators have stored its blob, so that any successor can finish it. That costs a round trip, and the
two-call flow must first hold the nominal load.

**Test.** `known_issue_a_chain_continues_after_a_failover_with_a_silent_validator`, which is expected to fail.
