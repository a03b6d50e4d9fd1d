# A restarted export with `--since` skipped the blocks of its downtime

**Found by** an independent test of the audit tools.

**Symptom.** An export with `--app-id` and `--since 3s` ended before its first block. The next run started three seconds before its own time, and everything exited with 0.

**Cause.** Until its first block, an export of chosen apps took its start from the latest run.

**Fix.** A later run can only lower a recorded start, however it selects the apps. A run records its start once the validators have answered, syncs it, and then logs it unless it is sequence 0.
A run that ends before that records no start, and its error says so. A follower that waits through an outage counts `--since` and `--from oldest` from its own start, by the monotonic clock.

## What failed: a start for runs that reached no validator

Four versions of the manifest stored what such a run had been asked for, and an independent test broke each.

| Version | Bug |
|---|---|
| The time of `--since` | A run for another app cleared it, and a refused time in the future stayed |
| The earliest such time | A run without `--since` recorded nothing, and a later `--from` ignored the field |
| That time and a sequence | One app's failed run moved the start of another, or made its `--since` a usage error |
| Both and the run's time, for each app | With a local clock that was ahead, a later run skipped a block with exit code 0. Another gave a false exit code 4 |

The last cannot be repaired. `--since AGE` and `--from oldest` name a time of the validators, and a run that has heard none has only the local clock, which must decide no verdict.
So the mechanism is removed. No release had it.

| Rejected | Reason |
|---|---|
| Refuse a relative start after a failed run | One outage would stop a periodic job until an operator acts |
| Start at sequence 0 after a failed run | It exports a whole history that nobody asked for, or exits with 4 for ever if that has expired |

**Cost.** An export without a block can no longer be moved forward with `--from`. That takes another directory.
After a first run that failed with exit code 3 and no start, a relative start counts from the next run.

**Tests.** `a_later_run_does_not_move_the_start_of_an_export`, `a_run_that_reads_no_head_records_no_start_and_says_so` and `a_follower_that_starts_in_an_outage_dates_its_export_from_its_own_start`.
