# `verify-export` passed once another app had been replayed

**Found by** an independent test of [the fix for a killed replay](verify-export-passes-killed-replay.md). A search for the same mistake found the other cases.

| Exit code 0 after | Cause | Fix |
|---|---|---|
| A killed or failed replay of one app or of all, then a complete one of another app | The unknown end was one flag of the export | It is a set of apps. Only a run with `--all` clears a failed listing |
| The same, while the second replay runs | The directory's lock excused every app | It excuses the apps that the run has selected |
| The same, before the second replay has written the manifest | The directory's lock excused the previous run's selection | Only `replay.lock` excuses, which a run locks after that write |
| A kill before a quorum answered | Nothing was recorded yet | A run marks its apps before its first request, and after the check of its range |
| A follower's kill while it waits for an unavailable or pending state | Only the locks at its start counted | Each checkpoint counts those states too |
| Another app's export, then an archive that lost its first part | Only the first path was checked | So is every archive that continues no earlier path |

**Cost.** One more write of the manifest for each run. Between that write and the lock, `verify-export` exits with 3 as for a killed run.

**Tests.** `a_replay_before_its_first_manifest_does_not_hide_a_failed_one`, `a_replay_of_another_app_does_not_hide_a_killed_one`, `only_a_replay_of_the_same_apps_completes_one_that_found_no_quorum`,
`an_export_fails_after_a_replay_that_was_killed_before_a_quorum_answered`, `an_export_of_another_app_does_not_hide_the_lost_first_part_of_an_archive`.
The follower's case is `an_export_fails_after_its_follower_was_killed_in_an_outage`.
