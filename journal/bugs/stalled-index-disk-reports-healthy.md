# With a stalled index disk, a validator refused every write and reported health

**Found by** an independent test of the store. A review of the design found that a failing relocation was logged only at debug level.

**How it showed.** With `index/` on a frozen file system, 1 GiB of log waited for a checkpoint, and every vote was refused as `overloaded`. `/health` and `/ready` returned 200, and `certda status` exited with 0.

**Cause.** The probe wrote only to the data directory and read nothing. A full backlog was no problem by itself.

**Fix.** The probe also runs in `index/` if that is another file system, and reads its block back. Two symptoms count whatever their cause: appends that wait for one checkpoint during ten probes, and fragment reads of which none
ends during ten probes. `find_disk_problem` is the one source of all reports. `/ready` uses `ValidatorStatus::is_ready_and_healthy`, which also requires `accepts_writes`.
Ten failed steps of one relocation are a warning and the `problem` of the data directory's entry, for which there is now an alert.

**Cost.** One more read a second, one more sync on a separate index disk, and two atomic additions for each read.

**Tests.** `a_failed_disk_of_the_index_is_reported_without_traffic`, `stalled_reads_are_reported_while_syncs_work`, `the_backlog_is_bounded_until_a_commit_and_a_checkpoint` and
`a_relocation_that_fails_in_every_scan_is_reported_until_it_has_no_work`.
