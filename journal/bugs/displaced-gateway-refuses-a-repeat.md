# A displaced gateway asked for `previous_state_root` from an outdated view

**Found by** an independent test of the writer, and by the promise check. Both followed [the fix for stale requests](stale-request-follows-another-block.md), before its release.

**Symptom.** A certified block that was repeated without the parameter on the previous gateway got the final 428 instead of 200. A request that waited there during another gateway's `synchronize` got 428 instead of `preempted`.

**Cause.** The writer refused as soon as the request had its turn in a marked round. Another writer may have taken over since that mark.

**Fix.** It refuses only with an empty window, and once a quorum has accepted its round after the request's arrival.

The write floods of `scripts/check-floods` also lacked the parameter. They added one state each, and the check passed without their load. They now send it.

**Cost.** A 428 usually takes a takeover, and a later request for the same sequence waits for that.

**Tests.** `a_displaced_writer_repeats_a_certified_request_without_a_root` and `a_synchronize_preempts_a_waiting_request_without_a_root`.
