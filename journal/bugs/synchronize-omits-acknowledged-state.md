# `synchronize()` returned a sequence that had an acknowledged state

Found by an independent test of the SDK.

**Symptom.** A primary received the certificate of a 16 MiB block at sequence 3, and crashed before submitting it. A standby on a link of
50 Mbit/s got 3 from `synchronize()`. Its next block was certified at 4, on top of a block that it had never applied.

**Cause.** Recovery took a retrieval above 2 s for a lost blob. It asked for denials only when a post needed them, so `synchronize()` reported the
sequence as free with no evidence.

**Fix.** Recovery now ends only with the locked header's blob or with a quorum's denials, whichever call waits. The retrieval continues while
the denials are collected. That also ends a hang: a slow but retrievable blob, under a header that too few validators could deny, was never retrieved.

Waiting for denials alone would have added a hang. A gateway repeats `synchronize()` until it succeeds, so the post of the lost bytes, which is the documented remedy,
would have queued behind it for up to a timeout. A post therefore restarts a recovery that only `synchronize()` waits for.

**Cost.** `synchronize()` can return the retryable `PendingUnrecoverable`. The first replacement after a known lost header collects denials twice, which is one more round trip.

**Tests.** `synchronize_includes_an_acknowledged_state_whose_retrieval_is_slow`, `a_slow_retrieval_finishes_a_header_that_too_few_validators_can_deny`,
`synchronize_waits_for_an_undenied_header_and_does_not_delay_the_post_of_its_block`.
