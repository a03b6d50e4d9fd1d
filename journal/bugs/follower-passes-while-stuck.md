# A follower that was stuck exited with 0

**Found by** an independent test of the audit commands.

**Symptom.** `audit replay --follow` retried a lost block, and exited with 0 and a clean summary at SIGTERM.

**Cause.** Two loops in the SDK swallowed the timeout, and the command took a signal for success without looking at its progress.

**Fix.** The stream yields `UnavailableSequence`. The command keeps, for each app, the range asked for and the range verified (`coverage.rs`), and its exit code follows from those.
A follower has no last block, so it is asked for the head at its start, and must not be retrying a read that has timed out.
Requiring the latest known head was rejected: a healthy follower would then fail whenever the signal came just after a block.

**Tests.** `a_follower_starts_in_an_outage_and_exits_with_3_in_the_next`, `follower_keeps_a_pending_state_through_an_outage_and_repeats_no_finding`.
`following_replay_outlasts_an_outage_and_stops_asking_when_dropped` now also expects the new items, with the same outage and limits.
