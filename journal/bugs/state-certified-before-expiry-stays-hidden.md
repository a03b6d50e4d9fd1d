# A state that a liar certifies just before its signature expires stays pending (open)

**Found by** an independent test of completion, on four validator processes. A dishonest app gave its header to a liar only, which had it certified 3 s before the retention from the signature ended, and hid the certificate.
The blob is completed and readable. The head is pending and audits fail, as [beside rival locks](hidden-state-beside-rival-locks.md).

**Cause.** Voters accept a header until its signature expires, so the last vote leaves no time to resolve it. These options were rejected by reasoning, and not built:

| Option | Why not |
|---|---|
| No first lock after half of the retention | After so long an outage, an honest app's hidden certificate needs validators that have not locked it |
| The same, unless `k` validators report the lock | The app locks one correct validator early, and the liars report theirs at the last moment |
| Late votes only at the app's timestamp | A liar could certify a state whose block expires before anyone can read it |
| A late vote extends the deadline | The last vote has the same problem, or rival locks let a liar renew the blob for ever |

**Built, and not merged.** After the expiry, the header is completed with receipts at the timestamp of its blob's certificate, at most one retention after the signature. A receipt needs the voter's own lock, or those of `k` validators.
With six correct signers of seven, the head then had the hidden certificate's timestamp. But such a vote is outside the vote window, so the simulation's check of S4 failed. S4 and that check would need an exception,
which has had no review. The case with only `k` correct signers was not run.

**Test.** `known_issue_a_state_that_is_certified_just_before_its_signature_expires_is_completed`.
