# A full disk under `recovery_file` blocked a recovery

**Found by** an independent test of [the fix that added the file](run-on-empty-mount-point.md). The disk of the key was full, and the validator had a new data disk. It never voted again.
`/health` returned 200 and said that it was waiting for its peers, and the log called the empty data disk full.

**Cause.** Each recovery wrote a new file. Its error became `DiskFull`, which names no path, and never reached the status.

**Fix.** A start creates a missing file, with a time of zero. A recovery that cannot replace the file overwrites it, which also serves a file that is mounted by itself.
If that fails too, the validator still waits, since it would otherwise vote without the record. The error is then its `problem`, and names the file.

**Cost.** Two syncs at the first start.

**Tests.** `a_recovery_is_recorded_on_a_disk_that_has_filled_since_the_first_start` and `a_recovery_that_cannot_be_recorded_is_a_problem_that_names_the_file`.
