# After a forced recovery, the survivor erased final headers

**Found by** an independent test of the runbooks, on four validator processes. Two disks were lost, and the survivor had 15 acknowledged states only as ancestors. Their blobs were posted again, but the states never got certificates.

**Cause.** An ancestor whose blob had fewer than `k` holders was settled, which deleted the only copy of its header. Within the fault model that cannot happen to a final header.

**Fix.** It is kept, and becomes undecided like one with silent holders. Its retry completes it once the blob is back.

**Cost.** Such an ancestor delays recovering peers for 60 s, and causes the warning `undecided blobs` until its blob returns or expires.

**Test.** `after_a_forced_recovery_ancestors_are_completed_once_their_blobs_are_posted_again`.
