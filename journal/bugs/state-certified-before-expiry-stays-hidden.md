# A state that a liar certifies just before its signature expires stays pending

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

**A second review found no safe rule.** Either some time ends all votes for a header, or none does.

- With such a time, the liar collects its certificate just before it, and that certificate's votes cannot be repeated. A later deadline only moves the case.
- Without one, for example while the header's blob has an unexpired certificate, the case closes: each late vote gets the blob certified again, and so keeps the header open. But then no signed header ever ends.
  A writer that takes over drops a header whose blob has expired, and reports its sequence as free. A liar that kept the header could certify it after that, as soon as the app posts equal bytes, such as an empty block.
  That trades a pending head for a wrong answer to an honest app. Evidence that names the header, from k validators, leaves the same race with one correct holder outside the writer's quorum.

This is an argument about these two families, and no proof. No rule helps against the dishonest app of the report, though: with the same single liar, and f correct validators on a rival, it gets the same result.

**It is a wait, and no wrong answer.** More than f correct validators hold the lock, so readers say "pending", and never "not found" or an older head. An honest app can be affected only if its writer stops after a signed header has
reached a liar alone, and no writer takes over for a whole retention. That write was never acknowledged. Its next takeover finds the intent, signs the header again and finishes it. If it stays away for a second retention, the blob expires, which is
[another wait](lost-header-outlasts-blob.md). So the case is in the fault model's table of waits.

**Test.** `a_state_that_is_certified_just_before_its_signature_expires_is_pending_until_a_takeover`.
