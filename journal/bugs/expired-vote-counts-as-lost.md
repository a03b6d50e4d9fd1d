# After a longer retention, an expired vote counted as a lost fragment

**Found by** [the simulation](../simulation-release-0.3.md#an-expired-vote-after-a-longer-retention).

**Symptom.** A validator deletes the fragment of an unresolved vote as expired, and a longer retention follows within seconds. Beside a silent validator, it is never `ready` again.

**Cause.** The vote was settled only at its next examination, up to 30 s after the deletion. The longer retention made it unexpired before that, and an unexpired vote without its fragment looks like damage.

**Fix.** Maintenance settles the deletable blob votes before it lets the store delete anything.

**Cost.** With a retention, one pass over the apps' unresolved votes each second, in memory.

**Test.** `an_expired_vote_after_a_longer_retention_does_not_delay_ready`.
