# The last segment of a backup replaced its complete copy

**Found by** reading, in an independent test of the store. A backup had a prefix of the segment that was then being written. That segment later moved to a segment directory.
After a restore of the data directory, the next transfer renamed the prefix over the complete file. With more than f validators restored, that can destroy the last copies of blocks.

**Cause.** A start preferred the data directory's file of a segment to any other.

**Fix.** A segment moves only after its last write. If the moved file of a segment that the checkpoint has not closed ends later than the data directory's, the start records a lock loss, deletes the shorter one, and replays the moved one.

**Cost.** None in normal operation. If that moved file is damaged where the backup was not, repair restores those records.

**Test.** `the_last_segment_of_a_restored_backup_does_not_replace_its_complete_copy`.
