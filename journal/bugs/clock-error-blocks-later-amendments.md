# An amendment during a clock error blocked all later ones

**Found by** an independent test of amendments. All clocks were a day ahead while an amendment passed. After the correction, every draft was refused as closed for that day, so a leaked key could not be replaced.
Approvals, withdrawals or recoveries of more than f validators during the error blocked the unfinished epoch in the same way.

**Cause.** `current_attempt` never fell, not even in a new epoch, and no validator approved an attempt ahead of its clock. Recoveries relied on both.

**Tried first.** A later epoch lowered a `current_attempt` that no correct clock could have produced. That left the unfinished epoch blocked, since a validator cannot tell a past error from clocks that are now behind.
Letting the others finish a draft that more than f had approved gave two amendments for one epoch.

**Fix.** A recovery now relies on [reservations](future-approval-forks-an-epoch.md#the-fix-reservations). Each epoch starts at attempt 0, and a draft may be 1 ms above the highest reservation whatever the clocks show.
`network amend` chooses such an attempt.

**Limits.** An attempt that release 0.3.0 closed during a clock error has no reservation, and still blocks its epoch until the error has elapsed (`known_issue_a_clock_error_under_release_0_3_0_blocks_no_amendment`).

**Tests.** `an_amendment_during_a_clock_error_blocks_no_later_one`, `approvals_during_a_clock_error_block_no_amendment`, `withdrawals_during_a_clock_error_block_no_amendment`,
`a_draft_exceeds_the_attempts_of_a_clock_error`, `a_draft_of_a_clock_error_can_be_finished_by_a_validator_that_missed_it`.
