# The retry of a timed-out post got `SequenceRequired`

Found by an independent test of [exit-without-flush.md](exit-without-flush.md), whose fix caused it.

**Symptom.** A `post` without a sequence exited with 3, and its retry with the final `SequenceRequired`.

**Cause.** The timeout ended during the sync that marks the state as possibly returned. The mark stayed in memory, so `flush` kept it in the log.

**Fix.** The mark lasts only while a call that may return the state holds a token. After a timeout, a failed sync or a dropped future, the next record lists the state as not
returned. Resetting a status would be wrong, since a post and `synchronize()` can be returning one state at once.

**Cost.** One more sync in that `flush`. If the process ends before it, or it times out too, the retry still needs its sequence.

**Test.** `a_post_that_times_out_in_its_second_sync_is_retried_after_a_flush`.
