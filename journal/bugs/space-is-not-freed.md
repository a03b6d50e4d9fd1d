# Three cases in which disk space is not freed in time (open)

**Found by** reviews of the code (see [relocation](../relocation.md) and [storage](../storage.md)). Each is reproduced on the in-memory disk. None loses data, and no fix was attempted.

- **Repeated promises stall a relocation.** The index ignores a copy whose timestamp is below the blob's promise, so the scan returns to that fragment. With a promise between
  each read and its copy, 100 steps did not release a segment that otherwise takes two. Test: `known_issue_a_relocation_ends_although_a_promise_is_extended_during_each_copy`.
- **Consecutive relocations fill the disk.** Each compares its copies with the same measurement of free space, and released segments stay until a checkpoint. With eight small
  mixed segments and 70 KB free, an append failed with `DiskFull`. Test: `known_issue_consecutive_relocations_leave_space_for_votes`.
- **A full disk that lost its index expires nothing.** A segment is deleted only once a checkpoint holds its locks, and the rebuilt index has no space for its first checkpoint.
  The operator must free space. Test: `known_issue_a_full_disk_that_lost_its_index_frees_expired_segments`.
