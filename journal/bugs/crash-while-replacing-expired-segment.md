# A crash while a full disk freed an expired segment counted as lost locks

**Found by** reading the storage manual, which listed it. Validators with equal disks fill up together, so one power loss could halt the network.

**Cause.** If even the rename to a tombstone needs space, the segment was emptied first. After a crash in between, it looked truncated.

**Fix.** The segment is cut to exactly 13 bytes, which counts as a tombstone. That hides no rollback: like a tombstone, it counts only for a segment that the checkpoint covers, so
the checkpoint has its locks, and its records are repaired unless they have expired.

**Cost.** One block stays allocated until the rename.

**Test.** `a_crash_while_a_full_disk_replaces_an_expired_segment_is_no_lock_loss`.
