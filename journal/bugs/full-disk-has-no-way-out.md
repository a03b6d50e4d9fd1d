# A full disk refused the work that would have ended it

**Found by** an independent test of the store and the runbooks.

**How it showed.**

- With four full disks, the first validator that got another disk stayed `repairing`, because its peers resolved none of their votes. Acknowledged states stayed pending.
- After a restart on a full disk, a validator stayed `catching_up`, so with two of four no head was readable.
- After other files had taken the last block, an added disk took no segment, and no amendment was applied.
- A full disk of the index stayed full after all its entries had expired, and `writable_bytes` gave no warning.

**Cause.** The log had one limit for all records. Nothing kept space from other programs. Only the data directory was measured, and only new writes started the merges that shrink the index.

**Fix.**

- Certificates, settlements, peers' completions and the records of a catch-up are a `SpaceClass::Completion`. Together they may take the part of the headroom that a relocation does not need.
  Those with a fragment get half of it, so that they leave space for certificates.
- A file `reserve` is halved whenever a start, a transfer or an amendment finds the disk full. A running validator's completions free only its first half, and periodic checkpoints none,
  since a program that keeps writing takes whatever is freed. Earlier releases ignore the file.
- A separate disk of the index keeps twice the index free, and bounds the records that wait for a checkpoint. While it is full, all levels are merged after each sixth of the retention, or each hour.

**Cost.** Up to 64 MiB of each of those disks. A separate disk holds an index of a third of its size, where it held one of a half without being able to merge it.

**What remains.** The budget for completions is finite, and so is the reserve: each restart beside a program that keeps writing halves it. Without `fallocate`, as on ZFS, there is no reserve.
No reserve holds a lost index of a large store, so [that start](full-disk-without-index-does-not-start.md) still needs the space that the other files took.

**Independent review: refuted** that no reserve can hold an index. The store already keeps the index's size free for a merge, so a reserve file of that size would cost votes no space.
A merge or a rebuild would shrink it step by step. That was not built. The limits of the budget and of file systems without `fallocate` are agreed.

**Tests.** `full_disks_complete_an_unfinished_write_so_that_a_peer_becomes_ready`, `a_full_disk_takes_a_bounded_number_of_completions`, `a_disk_without_a_free_block_takes_certificates_before_and_after_a_restart`, `an_added_directory_frees_a_disk_without_a_free_block`,
`a_disk_without_a_free_block_applies_an_amendment`, and `a_full_disk_of_the_index_resumes_once_its_entries_have_expired` in `.ci/privileged`.
