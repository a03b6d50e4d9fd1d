# A writer that never pauses starves the app's other writers

**Found by** an independent test of the writer without a log, with two posting processes.

**Symptom.** One process posted 40 blocks a second. The `synchronize` of a second one was preempted again and again, once for 27 s.

**Cause.** The busy writer meets the other's round in a call that has not held a round yet, so it takes a new one without a backoff, about two round trips later. The other needs up to seven for its takeover and one block.

**Fix.** A writer whose round was accepted within the last four round trips backs off, for the length of a takeover and a block.

**Test.** `a_writer_posts_beside_one_that_never_pauses` failed before the fix.
