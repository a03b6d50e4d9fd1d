# Release 0.3.0 takes a stored decision for damage

**Found by** an independent test of [rule A7](future-approval-forks-an-epoch.md#the-decision), on four processes.

**Symptom.** A draft of 0.3.0 was finished after the upgrade, and the operators then started 0.3.0 again. Each validator that had decided exited with a corrupt index, and reported a lock loss at its next start.
That persisted under the later release, so writes halted.

**Cause.** The stored flag `is_recovering` has a third value, and the format version is still 4.

**Open.** Without an amendment, 0.3.0 opens the directory. After one that the later release drafted, it refuses the amendment's empty addresses first, and marks nothing.
So the damage takes a draft that spans the upgrade or, by reading, a decision whose amendment the validator has not adopted. A new format version would give a clear error, but would also end every return to 0.3.0.
The storage page forbids that return after an amendment.

**Test.** `known_issue_a_decision_decodes_as_the_flag_of_release_0_3_0`.
