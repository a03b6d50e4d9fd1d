# Release 0.3.0 takes a stored decision for damage

**Found by** an independent test of [rule A7](future-approval-forks-an-epoch.md#two-fixes-that-failed), on four processes.

**Symptom.** A draft of 0.3.0 was finished after the upgrade, and the operators then started 0.3.0 again. Each validator that had decided exited with a corrupt index, and reported a lock loss at its next start.
That persisted under the later release, so writes halted.

**Cause.** The stored flag `is_recovering` has a third value, and the format version was still 4.

**Fix.** The data directory has format version 5. The first start replaces the mark before it writes anything else, and 0.3.0 reads the mark first.
So 0.3.0 exits with `format has format version 5`, and changes nothing.

**Cost.** There is no return to 0.3.0 after the first start, also without an amendment.

**Tests.** `a_crash_at_any_write_of_the_migration_from_version_4_loses_nothing` checks that order. `the_network_of_release_4991db9_opens_whole` opens a network that the binary of 0.3.0 wrote.
