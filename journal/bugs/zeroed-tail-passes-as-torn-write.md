# Zeroed or truncated last records passed as a torn write

**Found by** a review of the storage documents against the fault model. A validator was killed, and its last synced records were zeroed or cut off at a 4 KiB boundary.
It started without a lock loss, and had forgotten those votes.

**Cause.** Only a later group proved that a group had been synced. Damage that reached the end of the log, over any number of groups since the checkpoint, left no such proof.

**Fix.** After the log's sync, and before any vote leaves, each commit writes the log's record count to the file `synced`, and syncs that.
A start counts every unreadable record below that count as damage, and a shorter log as a lock loss. The count is written only after the log's sync, so no power loss
leaves it ahead of the log, and none becomes a lock loss.

| Rejected | Reason |
|---|---|
| A seal frame after each group | The same damage erases it |
| The count in the segment's header, within the commit's sync | A power loss can keep the count and drop the group, which would be a lock loss on many validators at once |
| The count in the page cache, without a sync | This was the first fix. A power loss took the count back by up to 10 s. We had argued that no fix exists for that, but an independent review showed that "one sync" was a choice |
| A copy of each group's locks in a second file, with a parallel sync | It keeps the latency of one sync. But a start cannot tell whether the copy's votes have left, so each ordinary torn write would become damage, with a promise whose fragment is lost. It was not built |
| Writing the replayed count at the start | That count includes torn records. On a full disk no checkpoint covers them, so the next start took them for damage |

**Cost.** A second sync, of 4 KiB, for each commit. Four validators shared one ext4 disk, on a machine with a load average of 94 to 161, and four apps posted 20 blocks of 64 KiB a second each.
In three alternating runs the median write took 16, 27 and 15 ms before, and 30, 39 and 21 ms after. No write failed. The throughput of a saturated disk was not measured.

On an idle machine with 32 cores, `e5eee85b` and `2bbe2778` then ran in turn, three times each. The later commit has other fixes too. No write failed.

| `scripts/bench-local` | | Before | After |
|---|---|---|---|
| 4 validators on one ext4 disk, 300 apps, 16 KiB, 15 s | p50 in ms | 4.9, 5.1, 5.0 | 5.8, 6.1, 6.6 |
| | p99 in ms | 9.7, 9.1, 9.8 | 10.7, 10.8, 12.0 |
| | A validator's CPU time for a block, in us | 956, 1,025, 997 | 1,102, 1,133, 1,190 |
| Nominal load in memory, without IFMA, 30 s | p99 in ms | 51, 55, 57 | 51, 66, 52 |

**Tests.** `a_last_group_that_is_zeroed_after_a_power_loss_is_a_loss`, `synced_records_that_are_zeroed_or_cut_off_at_a_block_boundary_are_a_loss`, `a_zeroed_fragment_of_the_last_synced_group_is_damage_and_keeps_its_vote`, and
`zeroed_sectors_are_a_torn_write_only_in_a_last_group_that_may_be_unsynced`, which replaces a test that expected the bug. `power_loss_keeps_every_confirmed_record_and_is_no_lock_loss` is unchanged.
