# An intent that needed denials blocked its chain once its blob was lost

Found by reading the [fix for lost blobs](lost-blob-blocks-failover.md), and confirmed with scripted validators.

**Symptom.** A standby in one round trip had followed a writer that left an unsigned intent. That intent's blob then had fewer than k holders, and read as unavailable,
as after a forced recovery. Every post of a writer without a log failed.

**Cause.** An intent that [may have a signed rival](stale-intent-overrides-signed-header.md) has its own branch in recovery, which gave it up only if its blob read as not found.

**Fix.** That branch also gives it up once 2f + 1 validators report no fragment, like the other one. It still collects denials.

**Cost.** One more request to each validator in that branch.

**Test.** `an_intent_that_needs_denials_is_replaced_if_its_blob_has_fewer_than_k_holders` fails without the fix.
