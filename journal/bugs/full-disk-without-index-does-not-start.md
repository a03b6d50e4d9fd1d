# A validator with a full disk and no index did not start

**Found by** an independent test of the store on a tmpfs, and for long logs by a review of the code.

**Symptom.** With no byte free, a start after the removal of `index/` failed, however short the log. With little space it failed above 60,000 records. So nothing was served or expired.

**Cause.** Opening the index created an empty tree, which takes blocks; the in-memory disk charged nothing for it. A rebuild also failed if one of its checkpoints did not fit.

**Fix.** The first checkpoint creates the tree. A checkpoint that does not fit during a start stays in memory, also for restored segments, and expiry then frees the space for it.

**Cost.** By calculation up to 200 MB of memory, while the disk is full.

**Open.** Above a million unsaved entries, about 20 minutes of nominal load, the start still fails. It takes other files that fill both the headroom and the space of the lost index.
Without a limit, the 59 GB of a 14-day index would end the process instead. Indexing only the oldest segments was considered and not built: such a store has neither
its apps' states nor most fragments, and would need a restart after each expiry. Deleting before the start would trust one clock (S13).

**Tests.** `a_file_system_with_no_free_byte_opens_without_an_index` (in `.ci/privileged`) and `a_full_disk_that_lost_the_index_of_a_long_log_opens` fail without the fix.
`known_issue_a_full_disk_that_lost_an_index_of_a_million_entries_opens` shows the rest.
