# A revocation deleted the kept fragments of acknowledged blocks

**Found by** an independent test of [kept fragments](lost-header-outlasts-blob.md), before their release.

**Symptom.** An outage longer than the retention began right after 16 pipelined blocks were acknowledged. The admin revoked the app before it returned, and later granted it again. Its chain was then blocked at the second of those blocks.

**Cause.** The limit on an app's kept blobs was its quota times the retention. That is zero for a revoked app, and for a grant that a new admin key has discarded, so only the first blob was kept.

**Fix.** Such an app keeps 32 MiB and one more blob, which is what a writer has in flight.

**Cost.** A revoked app can hold that much without a time limit.

**Test.** `a_revoked_app_keeps_the_blobs_of_its_window`.
