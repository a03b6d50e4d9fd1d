# After a failback, an equal new block without a sequence is dropped

Found by an independent test of the command line. **Open.** `43a83c5` has it too.

**Symptom.** A post was logged and timed out. A standby repeated it from the app's key, and posted nothing else. Back in the first directory,
a new block with the same bytes and root got the old certificate.

**Cause.** The log lists that state as never returned, and the head is the logged header. So the writer sees what it would see after its own crash,
when the same call is [a retry](guessed-retries.md).

**Why it is not fixed.** The standby's round is evidence, but the log does not store the writer's own round to compare with. Adding it changes the log's
format, and came too late for a test of that. Comparing the round with the intent's does not help: if the first post reached nobody, both are the standby's.
Returning `SequenceRequired` whenever the state is already certified would fail the ordinary retry after a crash, which validators complete in seconds.

A post with a sequence is not affected. The runbook now says to delete the old directory's log before a failback.

**Test.** `known_issue_a_failback_to_a_post_in_flight_drops_an_equal_block`.
