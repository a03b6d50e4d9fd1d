# Four cases in which disk space was not freed in time

**Found by** reviews of the code (see [relocation](../relocation.md) and [storage](../storage.md)). Each was reproduced on the in-memory disk. None lost data.

- **A nearly full disk kept the expired part of a mixed segment.** A relocation needed twice its copies beyond the headroom, and a full disk refused them like any append. Now the copies of
  one segment may use seven eighths of the free space, headroom included. The cost is that a nearly full disk can refuse votes until that segment is freed. A first version used the headroom only
  once votes were refused, and left a disk just short of that with its expired data. Tests: `a_full_disk_frees_the_expired_part_of_a_mixed_segment`, `a_relocation_keeps_the_live_fragments_without_repair`.
- **Repeated promises stalled a relocation.** The index ignored a copy whose timestamp was below the blob's promise, so the scan returned to that fragment: 100 steps did not release a segment that
  otherwise takes two. A promise exceeds its fragment's timestamp by at most the slack, so the index now accepts a copy within the slack, and keeps its segment for the promise.
  Test: `a_relocation_ends_although_a_promise_is_extended_during_each_copy`.
- **Consecutive relocations filled the disk.** Each compared its copies with the same measurement, and released segments stay until a checkpoint. Further segments now count against what
  remains, and a checkpoint follows when none fits. Test: `consecutive_relocations_leave_space_for_votes`.
- **A full disk that lost its index expired nothing.** A segment was deleted only once a checkpoint held its locks, and the rebuilt index had no space for its first one. That lock loss
  is durable already, so expired segments no longer wait. Test: `a_full_disk_that_lost_its_index_frees_expired_segments`.

**A later test** ran a relocation with every amount of free space. With 13,750 bytes it ended in `DiskFull`: the checkpoint after the release did not fit, and freed the segment only then.
Votes were refused until the next maintenance. That checkpoint is now repeated at once. Test: `a_relocation_that_starts_ends_with_any_free_space`.

A full disk without its index also [did not start](full-disk-without-index-does-not-start.md).
