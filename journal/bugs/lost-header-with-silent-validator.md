# A lost header blocks its chain while a validator is silent

**Found by** the analysis in [the replacement's design](../replacement.md).

**Symptom.** An app loses its directory while a header and its fragment are on one of four validators, and another validator is silent. Every post gets `PendingUnrecoverable` until that one answers.

**Cause.** `post_block` sent the header with the fragments, so it could be locked while fewer than k validators held its blob. It can then only be replaced, which takes q denials.
Its holders refuse, so with c validators silent, more than f - c holders block it.

**Fix.** A writer [stores the blob first](../blob-before-header.md), so any successor can finish the header. That costs a round trip. An app that selects the write in one round trip keeps this limit.

**Test.** `a_chain_continues_after_a_failover_with_a_silent_validator`, and those in `certda-client/tests/writes/blob_storage.rs`, which cut a write before and after its header is signed.
