# A restarted export with `--since` skipped the blocks of its downtime

**Found by** an independent test of the audit tools.

**Symptom.** An export with `--app-id` and `--since 3s` ended before its first block. The next run started three seconds before its own time, and everything exited with 0.

**Cause.** Until its first block, an export of chosen apps took its start from the latest run. A run that found no quorum recorded no start at all, with `--all` too.

**Fix.** A later run can only lower the start, however it selects the apps. Before its first read, a run stores the time of `--since` in the manifest's `unresolved_since`,
until some run has turned it into sequences. Only the local clock is known then, so the next run takes the earlier of that time and its own. Earlier releases ignore the field.

An independent review showed two gaps in that. A run for another app cleared the field, and a refused `--since` in the future kept a later run from setting it.
The field now holds the earliest time, and stays until every selected app has its start.

A second review showed that a failed first run without `--since` recorded nothing, and that a later `--from` ignored the field. Such a run now stores its first sequence in `unresolved_from`.
A later run for the same apps starts at the lowest of the three.

A third review showed that both fields were shared by all apps: one app's failed run moved the start of another to 0, or made its `--since` a usage error.
A failed run also did not lower the start of an export without a block, and did not date `--from oldest`.
`unresolved_starts` replaces both fields. It has one record for each selected app and one for `--all`, with the time of `--since`, the first sequence and the time of the run.
Every run writes its record, and removes it in the checkpoint that has its requests. The next run subtracts the record's age from the validators' time to date `--from oldest`.

**Cost.** An export without a block can no longer be moved forward with `--from`. That takes another directory.
After a failed first run, `--from oldest` counts deleted blocks that it cannot date as possibly missed.

**Tests.** `a_failed_run_does_not_move_the_start_of_another_app`, `an_unresolved_start_is_no_usage_error_for_another_app`, `a_failed_run_lowers_the_start_of_an_export_without_a_block`,
`from_oldest_accepts_no_block_that_expired_after_a_failed_first_run`, `a_later_run_does_not_move_the_start_of_an_export`, `a_first_run_that_reads_no_head_sets_the_start_of_its_own_app` and `neither_a_refused_run_nor_another_app_moves_an_unresolved_start`.
