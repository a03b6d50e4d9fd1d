# Other apps' large uploads closed a slow upload

**Found by** a review of the [scheduler](../fair-scheduler.md).

**Symptom.** While the pool of large frames was full, an upload that took 8 s was closed, although it was the only slow one.

**Cause.** A full pool spared its oldest quarter, and frames that had already arrived counted toward it.

**Fix.** Only lagging buffers count.

**Cost.** A slow client can now always keep its quarter of the pool.

**Open.** Slow uploads beyond that quarter are still closed, and are sent again. With 4 validators the quarter is one largest fragment. Sparing all of them
would let four apps stop every large upload; a complete fix streams frames to the disk.

**Tests.** `a_slow_upload_is_not_closed_beside_large_uploads`, `known_issue_a_slow_upload_is_closed_behind_another_slow_upload`.
