# A validator with a full disk and no index did not start

**Found by** an independent test of the store on a tmpfs, and for long logs by a review of the code.

**Symptom.** With no byte free, a start after the removal of `index/` failed, however short the log. With little space it failed above 60,000 records. So nothing was served or expired.

**Cause.** Opening the index created an empty tree, which takes blocks; the in-memory disk charged nothing for it. A rebuild also failed if one of its checkpoints did not fit.

**Fix.** The first checkpoint creates the tree. A checkpoint that does not fit during a start stays in memory, also for restored segments, and expiry then frees the space for it.

**Cost.** By calculation up to 200 MB of memory, while the disk is full.

**A large index.** Above a million unsaved entries, about 20 minutes of nominal load, the start still failed, since the 59 GB of a 14-day index fit in no memory.
So an index of 16 MiB or more now has a file `index-reserve` of at least its size on the same disk, which only a rebuild frees. The space that the store keeps free for a merge cannot serve, because other files can take it.
That costs the index's size once more. A program that keeps writing can also take the freed space, and a disk that was full before the file grew has too small a reserve.

**Tests.** `a_file_system_with_no_free_byte_opens_without_an_index` (in `.ci/privileged`) and `a_full_disk_that_lost_the_index_of_a_long_log_opens` fail without the fix.
So does `a_full_disk_that_lost_an_index_of_a_million_entries_opens`.
