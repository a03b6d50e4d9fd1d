# Zeroed or truncated last records passed as a torn write

**Found by** a review of the storage documents against the fault model. A validator was killed, and its last synced records were zeroed or cut off at a 4 KiB boundary.
It started without a lock loss, and had forgotten those votes.

**Cause.** Only a later group proved that a group had been synced. Damage that reached the end of the log, over any number of groups since the checkpoint, left no such proof.

**Fix.** After its sync, and before any vote leaves, each commit writes the log's record count to the file `synced`. That write goes to the page cache and is never synced.
A start counts every unreadable record below that count as damage, and a shorter log as a lock loss. The count is written only after the sync, so no power loss
leaves it ahead of the log, and none becomes a lock loss.

| Rejected | Reason |
|---|---|
| A seal frame after each group | The same damage erases it |
| The count in the segment's header, within the commit's sync | A power loss can keep the count and drop the group, which would be a lock loss on many validators at once |
| A second sync | It doubles the disk's share of each vote's latency |

**Cost.** One buffered write of 4 KiB for each commit. A script that repeats these system calls on ext4, on a busy machine, measured about 55 us for it. In three alternating runs, the median commit of 16 KiB took 4.0 ms with and without it.

**What remains.** A power loss can take the count back, to that of the kernel's last writeback. If records after both that count and the last checkpoint are then zeroed too, they still pass as a torn write.
For the last group, no fix exists under these premises:

1. A vote leaves after one sync.
2. A power loss before that sync returns may keep any subset of the sectors that were written for it, and a power loss after it may drop every later write.
3. Writes continue after a power loss of any validators, while f others are down (P4).

By 1 and 2, the disk after "synced, voted, power loss, zeroed" is byte for byte that after "power loss during the sync". By 3 the validator must vote in the second case with 2f peers' answers.
In the first case, those can be f liars and f correct peers that never saw the vote. So it votes in both. The groups before the last could be covered by one more sync of `synced` beside each commit, which was not built.

**Independent review: refuted.** The argument holds for this design, but premise 1 is a choice and no promise. Two fixes exist, and neither is built:

- Sync `synced` after the log, before the vote. That is the rejected second sync, and closes the gap at twice the disk latency.
- Write each group's locks to a second file too, sync both in parallel, and replay their union. An unsent vote that survives is harmless, so a power loss stays no lock loss.
  "Byte for byte" assumes that the damage erases all that the commit wrote, whereas the present fix already assumes that it spares a second file.

**Tests.** `synced_records_that_are_zeroed_or_cut_off_at_a_block_boundary_are_a_loss`, `a_zeroed_fragment_of_the_last_synced_group_is_damage_and_keeps_its_vote`, and
`zeroed_sectors_are_a_torn_write_only_in_a_last_group_that_may_be_unsynced`, which replaces a test that expected the bug. `power_loss_keeps_every_confirmed_record_and_is_no_lock_loss` is unchanged.
`known_issue_a_last_group_that_is_zeroed_after_a_power_loss_is_a_loss` shows the rest.
