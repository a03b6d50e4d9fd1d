# A writer that never pauses starves the app's other writers

**Found by** an independent test of the writer without a log, with two posting processes.

**Symptom.** One process posted 40 blocks a second. The `synchronize` of a second one was preempted again and again, once for 27 s.

**Cause.** The busy writer meets the other's round in a call that has not held a round yet, so it takes a new one without a backoff, about two round trips later. The other needs up to seven for its takeover and one block.

**Open.** The chain continues, and no answer is wrong. A writer whose round was accepted within the last few round trips could wait for the length of a takeover.

**Test.** `known_issue_a_writer_posts_beside_one_that_never_pauses` is expected to fail.
