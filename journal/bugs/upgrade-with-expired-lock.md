# An expired lock of 0.1.0 stays pending after the upgrade

**Found by** an independent test of the operator's tools.

**Symptom.** Under 0.1.0 an app crashes during a post, and the retention passes before the upgrade. Its `head`, `audit replay --all` and `audit availability` then exit with 3.

**Cause.** 0.1.0 completed no proposal. Completion counts an expired one as resolved, but its lock stays, and a reader waits for a lock of any age (S17).

An independent test later found that no upgrade is needed: a crashed writer and an outage longer than the retention leave the same lock.

**Fix.** The header may have a hidden certificate, so the previous head is no safe answer. A reader reports the head and that sequence as expired if every lock has expired on a
quorum's clocks, and a quorum denies its blob. The timestamp alone is not enough, since a completion's certificate lasts longer. `audit availability` then passes, and a
replay treats the state as expired. The chain itself stays blocked, [like any whose header outlasts its blob](lost-header-outlasts-blob.md).

**Tests.** `a_head_reads_as_expired_after_an_upgrade_with_an_expired_lock`, which appends version 1 lock records to current stores, and `a_lock_is_expired_only_once_a_quorum_denies_its_blob`.
