# After a forced recovery, each returning app halted the network again

**Found by** an independent test of the runbooks, on four and seven validator processes.

**Symptom.** All validators were restored from backups, and the operators forced a recovery. An app then repeated its last post, as the runbook says.
The `q` signers of its certificate stopped voting, and no app could write until another forced recovery. The next app did the same.

**Cause.** A certificate with a vote that the log lacks is a sign of a rollback. The rule ignored the vote's age, and a recovery left no record.
An ordinary full pass finds every such vote, but a forced one need not.

**Fix.** Every recovery, forced or not, stores a bound in the format mark: its end, less the vote window and one clock allowance. A recovery lasts for the window and two allowances,
so every lost vote has an earlier timestamp, and the vote window gives every new vote a later one. A certificate before the bound becomes the head with a warning. A later one is still a sign of loss.

**Rejected.** The end of the recovery as the bound: votes after it can have timestamps a whole vote window earlier, so their rollback would pass.

**Cost and limits.** Eight bytes in the mark, in format version 3. The bound comes from the validator's clock. One that was behind leaves the old behavior.
A bound from a clock that was ahead is ignored until real time reaches it; from then on it also covers that interval's votes. A recovery by an earlier release stored no bound.

**Tests.** `certificates_from_before_a_forced_recovery_halt_no_validator` and `only_an_unrecorded_vote_from_after_the_recovery_is_a_new_loss` failed before the fix.
`a_recovery_ahead_of_the_clock_hides_no_loss` covers the wrong clock.
