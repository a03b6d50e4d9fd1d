# One app exhausted the reopening limit of correct completers

**Found by** an independent test of completion.

**Symptom.** An app uploaded four blobs a second to three of four validators outside the vote window, and got a vote from the fourth.
A restarted validator was not `ready` after 600 s. No validator was faulty.

**Cause.** A receipt for a stored fragment without an open vote counts as a [reopening](liar-reopens-old-uploads.md), of which a peer gets one a second
for all apps together. The completer's backlog grew without bound.

**Fix.** Past the limit, the voter polls for the blob, and admits it if a quorum claims it. Such a blob has `k` correct holders and gets its certificate.
A correct completer's first round brings any blob to a quorum, so at most that round is refused.

| Rejected option | Why |
|---|---|
| Charge the app for the first receipt on a fragment | The store does not record whether a fragment ever had a vote |
| Require `k` claims | Liars and one correct holder are `k` |

**Cost.** One poll by each such voter, from the peer's budget of about 20 a second.

**Test.** `uploads_outside_the_vote_window_do_not_exhaust_the_reopening_limit`.
