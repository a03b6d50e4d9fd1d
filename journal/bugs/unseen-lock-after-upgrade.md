# An unseen lock of an earlier release takes a sequence that was reported as free

**Found by** the model of takeovers. **Open,** and limited to the upgrade.

**How it shows.** A writer of an earlier release signed a header without an intent, and at most f validators locked it. The first new writer gets q promises without those
validators, and reports the sequence as free. If the blob is stored, the holders can then complete the header, or a later takeover finishes it because a liar claims the lock too.
The app's post at that sequence gets `Conflict`. Nothing forks, and no acknowledged block is lost.

**What limits it.** `synchronize` before the upgrade leaves a fence, which stops the completion. Every header of the present writer has an intent, so no new case arises.

**Why it stays.** A mark that also refused first votes for ordinary headers in its range would stop the completion. It would not stop the liar. With n = 4, a takeover that sees one
mark and two reports of the lock cannot tell two cases apart: a mark on a minority beside a hidden certificate, and a mark on a quorum beside one holder and a liar.
The first needs the header finished without the fourth validator, and the second needs it dropped. A second phase that confirms each mark would separate them, at the price
of a round trip in every `synchronize` and a further stored record, for a state that only an upgrade can produce.

**Test.** `known_issue_an_unseen_lock_of_an_earlier_release_takes_a_free_sequence`.
