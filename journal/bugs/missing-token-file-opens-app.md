# A missing token file opened an app to every local program

**Found by** two independent tests of the gateway.

**Symptom.** On loopback without a gateway token, a write without a token was certified for an app that was moved out during a scan. The same follows when `rm -r`
deletes the token before the key, or `cp -r` creates it after the key. Separately, a replaced token stayed valid while `--apps-dir` could not be listed.

**Cause.** `ENOENT` for the token's path read as "this app has no token". A failed listing of the parent skipped the whole scan.

**Fix.**

- Only a listing of the app's directory proves that it has no token file. Any error matches no token.
- A missing file matches no token. An app without one says so with `none` in that same file, so no part of a copy can say it for an app that has a token.
- A new key has `needs_token_file = true`, and gets that file. An earlier release's key without either is open only if it has been so since the gateway's start.
- A key that is replaced between the listing and the opening no longer gets the listed token.
- If the parent cannot be listed, the held directories are scanned by their own paths.

| Failed or rejected | Why |
|---|---|
| Waiting for two equal scans, or until a new directory's files are 2 s old | A copy can pause for longer |
| inotify, to tell a created directory from a moved one | It misses a copy before the start, into an existing directory, to an `--app-dir` or over NFS. And an independent test found that a temporary copy closed the original until a restart |
| A gateway records in the key that it has seen a token | It rewrites a secret that cannot be replaced, and misses an app that was never served |
| A second file that marks an app without a token | It stays when a token is added, and may be copied first |
| No exemption for earlier keys | Every default installation would refuse writes after the upgrade |

**Cost.** A backup for a gateway includes `gateway.token`. An earlier release's app needs the file to join a running gateway.
One that has a token needs the line in its key, as the changelog says: without it, its half copy has exactly the files of an app without a token.

**Tests.** `the_token_of_a_directory_that_was_moved_matches_nothing`, `an_apps_token_authorizes_only_that_app_and_changes_without_a_restart`,
`a_gateway_that_starts_during_a_copy_does_not_open_the_app`, `a_temporary_copy_does_not_close_an_app_without_a_token`,
`a_key_of_an_earlier_release_needs_no_token_file_only_from_the_start_on`, `an_app_whose_copy_pauses_before_its_token_file_is_never_open`,
`tokens_and_removals_apply_while_the_apps_directory_cannot_be_listed`.
