# A missing token file opened an app to every local program

**Found by** two independent tests of the gateway.

**Symptom.** On loopback without a gateway token, a write without a token was certified for an app that was moved out during a scan. The same follows when `rm -r`
deletes the token before the key, or `cp -r` creates it after the key. Separately, a replaced token stayed valid while `--apps-dir` could not be listed.

**Cause.** `ENOENT` for the token's path read as "this app has no token". A failed listing of the parent skipped the whole scan.

**Fix.**

- Only a listing of the app's directory proves that it has no token file. Any error matches no token.
- A missing file matches no token. An app without one says so with `none` in that same file, so no part of a copy can say it for an app that has a token.
- A new key gets that file. A directory without it is open only if it has been so since the gateway's start.
- A key that is replaced between the listing and the opening no longer gets the listed token.
- If the parent cannot be listed, the held directories are scanned by their own paths.

| Failed or rejected | Why |
|---|---|
| Waiting for two equal scans, or until a new directory's files are 2 s old | A copy can pause for longer |
| inotify, to tell a created directory from a moved one | It misses a copy before the start, into an existing directory, to an `--app-dir` or over NFS. And an independent test found that a temporary copy closed the original until a restart |
| A gateway records in the key that it has seen a token | It rewrites a secret that cannot be replaced, and misses an app that was never served |
| A second file that marks an app without a token | It stays when a token is added, and may be copied first |
| A line in each new key that demands the file | It closed a start during a copy, and also a standby that has only the key and the grant, so it was undone |
| No exemption at the start | Every default installation would refuse writes after the upgrade |

**Cost.** An app needs the file to join a running loopback gateway. An earlier release's gateway takes `none` for an invalid token.

**Open.** A gateway that starts during a copy can see just `app.key` and `grant.toml`. Those are exactly the files of the documented failover, which must be writable,
so no rule is right for both (`known_issue_a_gateway_that_starts_during_a_copy_opens_the_app`).

**Tests.** `the_token_of_a_directory_that_was_moved_matches_nothing`, `an_apps_token_authorizes_only_that_app_and_changes_without_a_restart`,
`a_standby_with_only_the_key_and_the_grant_continues_the_chain`, `a_temporary_copy_does_not_close_an_app_without_a_token`,
`only_a_token_file_that_is_missing_since_the_start_counts_as_none`, `an_app_whose_copy_pauses_before_its_token_file_is_never_open`,
`tokens_and_removals_apply_while_the_apps_directory_cannot_be_listed`.
