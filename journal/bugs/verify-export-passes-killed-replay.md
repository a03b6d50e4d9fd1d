# `verify-export` passed after a replay was killed before an acknowledged block

**Found by** an independent test of [the fix for a stopped replay](verify-export-passes-stopped-replay.md).

**Cause.** The unverified apps reached the manifest only at an orderly end.

**Fix.** Each checkpoint marks the end as unknown while any app is unverified.

**Test.** The two cases with SIGKILL in `a_replay_that_is_stopped_before_a_pending_state_leaves_its_export_unverified`.
