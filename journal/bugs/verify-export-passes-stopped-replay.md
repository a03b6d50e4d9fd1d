# `verify-export` passed after a replay was stopped before an acknowledged block

**Found by** an independent test of the fixes to the audit commands.

**Symptom.** A replay without `--follow` got SIGTERM while it waited for a locked state's certificate. The check of its export exited with 0.
A follower with `--to` exited with 1 there, where the manual says 3.

**Cause.** The recorded range ended at the states that were certified at the start. Only a follower added the locked ones.

**Fix.** An app is unverified until its replay has ended without an error. A range that does not exist is the exception, or a mistyped app id would fail an export for ever.

**Test.** `a_replay_that_is_stopped_before_a_pending_state_leaves_its_export_unverified`.
