# A follower passed without a block that was acknowledged before its start

**Found by** an independent test of the fixes to the audit commands.

**Symptom.** A writer was killed after its acknowledgment. A follower that was stopped before the completion exited with 0, and lacked that block.

**Cause.** [The first fix](follower-passes-while-stuck.md) required the certified head at the start, and ignored the locks above it.

**Fix.** The follower also requires those sequences, until a current head rules them out.

**Test.** `a_follower_does_not_pass_before_the_locks_at_its_start_are_resolved`.
