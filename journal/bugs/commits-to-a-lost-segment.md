# Records that were committed to a lost segment were never repaired

**Found by** an independent test of the store. It deleted a repairing validator's active segment. The validator became `ready` without 14 of 16,000 fragments,
and no restart or scrub found them.

**Cause.** Maintenance marks the file as damaged, sweeps the index, and only then starts a segment. Commits in between go to the lost file. They took their blobs off
the missing list, and put their certificates into the summaries, after the only sweep.

**Fix.** Indexing a record in a damaged range counts as damage, and schedules another sweep. Starting the segment first would not do: that can fail on a full disk.

**Cost.** One more sweep after such a loss.

**Test.** `records_that_are_committed_to_a_lost_segment_after_the_sweep_are_missing`.
