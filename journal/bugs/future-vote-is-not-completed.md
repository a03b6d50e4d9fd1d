# Disk replacements lose a block that was acknowledged while the clocks were ahead (open)

**Found by** an independent test of the clock fixes. With all clocks ahead, a gateway acknowledged a block and was killed before it submitted the certificate. The clocks were corrected, and
three of four disks were replaced in turn, each after all validators were `ready`. The block could no longer be read. The last release has the same bug.

**Cause.** No validator completes a proposal whose timestamp is ahead of its clock, even one that it voted for. The vote becomes undecided, which ends a recovering peer's wait.

**Why it is open.** No fix was attempted. Changing the completer is not enough: voters refuse a completion before the app's timestamp, so a fix changes the rule for votes.
The candidate is to accept a future proposal for which `k` validators hold own votes. The runbook now excludes this case from the advice to go on despite undecided blobs.

**Test.** `known_issue_an_unpublished_certificate_from_clocks_that_were_ahead_is_repaired`.
