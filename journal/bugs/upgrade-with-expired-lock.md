# An expired lock of 0.1.0 stays pending after the upgrade

**Found by** an independent test of the operator's tools.

**Symptom.** Under 0.1.0 an app crashes during a post, and the retention passes before the upgrade. Its `head`, `audit replay --all` and `audit availability` then exit with 3.

**Cause.** 0.1.0 completed no proposal. Completion counts an expired one as resolved, but its lock stays, and a reader waits for a lock of any age (S17).

**Open.** The header may have a hidden certificate, so the previous head is no safe answer. A reader could report the state as expired, if it could show that no unexpired certificate
exists. That is not built. The chain itself is blocked [like any whose header outlasts its blob](lost-header-outlasts-blob.md).

**Test.** `known_issue_a_head_is_readable_after_an_upgrade_with_an_expired_lock`, which is expected to fail. It appends version 1 lock records to current stores, and does not run 0.1.0.
