# A start deleted restored segments that the index did not list

**Found by** an independent test of the operator's tools, which copied salvaged segments into a directory that had been started empty. With a retention, the start deleted
them. A review of that fix found that segments restored by `mv` were deleted without a retention too.

**Cause.** A checkpoint drops an expired segment before its file is removed, so the start took every unlisted file below the checkpoint for the remainder of a crash.

**Failed attempt.** The first fix rebuilt the index if such a file was a copy. With a retention that loses the heads and locks of expired segments, and `mv` makes no copy.

**Fix.** The start deletes no segment. It adds the records of an unlisted one to the index, and expiry decides from their timestamps. Locks and votes are read only from a copy or
after a lock loss, because the checkpoint has those of a segment that it dropped. Such a file is no sign of lost locks.

**Cost.** After a crash between a checkpoint and the removal of its expired segments, the start reads those segments once.

**Tests.** `with_a_retention_segments_that_are_restored_beside_a_newer_index_are_read`, `a_segment_that_is_restored_after_the_recovery_is_kept_until_it_expires`.
