# A missing token file opened an app to every local program

**Found by** two independent tests of the gateway.

**Symptom.** On loopback without a gateway token, a write without a token was certified for an app that was moved out during a scan. The same follows when `rm -r`
deletes the token before the key, or `cp -r` creates it after the key. Separately, a replaced token stayed valid while `--apps-dir` could not be listed.

**Cause.** `ENOENT` for the token's path read as "this app has no token". A failed listing of the parent skipped the whole scan.

**Fix.**

- Only a listing of the app's directory proves that it has no token file. Any error matches no token.
- An app that has had a token file needs a token until the gateway restarts. Waiting for two scans instead would open an app whose removal was interrupted.
- A new directory without a token file is added once its key and log have been unchanged for 2 s.
- That left a copy open if it paused for longer. Now inotify tells a directory that is created in `--apps-dir` from one that is moved there, and the first
  needs a token until a restart. Comparing the directory's times was rejected: a move within one clock tick of the last change leaves no trace.
- A key that is replaced between the listing and the opening no longer gets the listed token.
- If the parent cannot be listed, the held directories are scanned by their own paths.

**A failed attempt.** Requiring two equal scans of a new directory delayed every `mv` by 2 s. The files' change times tell a move from a copy.

**Cost.** Deleting a token file on purpose needs a restart, and so does copying in an app that has none.

**Open.** A gateway that starts during the copy sees exactly the files of an app without a token (`known_issue_a_gateway_that_starts_during_a_copy_opens_the_app`).
Only the 2 s cover a copy into an older directory, to an `--app-dir`, or from another machine on a network file system.

**Tests.** `the_token_of_a_directory_that_was_moved_matches_nothing`, `an_apps_token_authorizes_only_that_app_and_changes_without_a_restart`,
`a_copied_app_is_not_open_while_its_token_file_may_still_arrive`, `an_app_whose_copy_pauses_before_its_token_file_is_never_open`,
`tokens_and_removals_apply_while_the_apps_directory_cannot_be_listed`.
