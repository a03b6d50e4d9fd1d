# After a forced recovery, an intent whose blob was lost blocked a failover

Found by an independent test of the forced recovery.

**Symptom.** Two of four disks and an app's log were lost just after a post. Every later call of that app failed with "retrieved 1 of the 2 fragments".

**Cause.** A writer gave up an intent only if a quorum denied its blob. A surviving fragment keeps the blob unavailable instead, without a retention for ever.

**Fix.** The writer also asks for the holders. 2f + 1 reports of no fragment leave fewer than k, which f faults cannot cause. It then requests denials, and replaces the header.
A slow retrieval still replaces nothing.

**What waits.** If more than f validators hold the header, they refuse the denials. That includes the reported case, since the forced validators adopt a survivor's lock.
There the header had a certificate, which the app had received, so a replacement would be a fork. A new certificate would promise a blob that nobody has, and the validators
cannot tell whether the first one exists. The error is now `PendingUnrecoverable`, which names the blob and state root to post again. The loss of more than f disks is beyond the fault model, and
[no rule does better](lost-header-outlasts-blob.md).

**Cost.** One small request to each validator for a takeover.

**Tests.** `an_intent_whose_blob_has_fewer_than_k_holders_is_replaced`, `a_lost_blob_whose_header_may_be_certified_is_requested_from_the_app`,
`synchronize_reports_no_sequence_while_a_locked_header_lacks_its_blob`.
