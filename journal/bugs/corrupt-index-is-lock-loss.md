# One corrupt block of the index was a lock loss

**Found by** an [independent test of the operator's tools](latent-index-damage.md). Two of four validators found a flipped bit in their indexes, both restarts were lock losses, and writes halted.

**Cause.** A rebuild read only the segments, and the locks of expired or moved segments are only in the index. Yet a running validator has all of them in memory.

**Fix.** When it finds corruption, the store writes `saved-locks`: the apps' states, the state of the next amendment, the expiry clock and the log position. The rebuild treats that file as a checkpoint that lists no segment.
It takes only fragments, promises and certificates from the log before that position, and replays the rest with the usual checks for lost locks. The first checkpoint removes the file.
A start that finds corruption after it has loaded an intact checkpoint saves that checkpoint in the same way.

The new index does not know what the segments had held, so the rebuild counts as damage: the validator votes, and is `ready` after a full comparison.

**A stopped validator.** Its damaged or deleted checkpoint was still a lock loss. So each new segment, start and clean shutdown now writes the same content to `locks`, before any segment is deleted or moved.
A rebuild without `saved-locks` renames that copy. The copy omits the expiry clock, so that such a rebuild finds its time as one from the segments does. The file `synced` shows whether the log's end is complete.
An index that belongs to another log stays a lock loss, because it shows that the validator has run elsewhere. So does a lost index whose copy is damaged too, or did not fit on the disk.

**The restart.** Writes stopped until an operator restarted the validator. The process now executes itself again, without `--recover`, once the mark records the corruption.
A rebuild beside running readers was not tried: it needs space for two indexes, and a second way to replace every cached value.

**Cost.** One file with all apps' states, and two syncs, for each segment. During the rebuild the validator serves no reads, and the operator no longer chooses when that is.

**Tests.** `a_rebuild_after_corruption_keeps_the_locks_of_expired_segments_across_a_power_loss`, `a_rebuild_is_a_loss_if_the_saved_locks_or_the_later_records_are_lost`,
`corruption_that_a_start_finds_outside_the_locks_is_no_loss`. `index_corruption_found_while_running_stops_writes_until_a_rebuild` now expects no lock loss.
`a_stopped_store_keeps_its_locks_if_only_its_index_is_damaged_or_lost`, `a_lost_index_hides_no_lost_end_of_the_log` and
`validators_rebuild_their_corrupt_indexes_without_an_operator_and_keep_their_locks` cover the later fixes.
