# One corrupt block of the index was a lock loss

**Found by** an [independent test of the operator's tools](latent-index-damage.md). Two of four validators found a flipped bit in their indexes, both restarts were lock losses, and writes halted.

**Cause.** A rebuild read only the segments, and the locks of expired or moved segments are only in the index. Yet a running validator has all of them in memory.

**Fix.** When it finds corruption, the store writes `saved-locks`: the apps' states, the state of the next amendment, the expiry clock and the log position. The rebuild treats that file as a checkpoint that lists no segment.
It takes only fragments, promises and certificates from the log before that position, and replays the rest with the usual checks for lost locks. The first checkpoint removes the file.
A start that finds corruption after it has loaded an intact checkpoint saves that checkpoint in the same way.

The new index does not know what the segments had held, so the rebuild counts as damage: the validator votes, and is `ready` after a full comparison.

It is still a lock loss if the file cannot be written, or if a stopped validator's checkpoint is itself damaged, since no copy of the locks exists then.
Writes still stop until the restart. A rebuild beside running readers was not tried.

**Cost.** None in normal operation.

**Tests.** `a_rebuild_after_corruption_keeps_the_locks_of_expired_segments_across_a_power_loss`, `a_rebuild_is_a_loss_if_the_saved_locks_or_the_later_records_are_lost`,
`corruption_that_a_start_finds_outside_the_locks_is_no_loss`. `index_corruption_found_while_running_stops_writes_until_a_rebuild` now expects no lock loss.
