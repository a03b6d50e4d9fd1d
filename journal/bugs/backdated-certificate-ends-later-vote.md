# A backdated certificate ended a later vote for its state

**Found by** an independent test of clocks, on real processes. All clocks were behind by more than the retention. A writer restarted with an acknowledged state whose certificate it had not submitted,
and proposed the header again at the validators' time. After the correction that certificate had expired, and disk replacements erased the state. Its blob survived.

**Cause.** Any certificate of a header ended the votes for it. Of a later vote, only the one for the blob stayed unresolved. So a retry after the correction was lost too, and with correct clocks
a state expired early by the time between two proposals. Votes for blobs already end only with a certificate that is as late.

**Fix.** With a retention, such a vote stays as a *state renewal* until a state certificate is as late, and is completed like an ancestor. The record has the earlier certificate,
which the store may delete as expired, and which shows the other voters that the header is final. A renewal costs the app one request, like a lock.

| Rejected option | Why |
|---|---|
| Refuse a vote before the lock's timestamp | It misses the retry after the correction. One lock from a fast clock would block its app while f validators are down |
| Keep the vote among the ancestors | They are completed from the top of a run, and need the successor's certificate, which is backdated too |
| Complete the header from its blob's vote | States with equal blobs share one such vote |

**Cost.** A record type, and one more round for such a state. Without a retention, nothing changes.

**Tests.** `repair_tests/state_renewals.rs`.
