# An amendment during a clock error blocked all later ones

**Found by** an independent test of amendments. All clocks were a day ahead while an amendment passed. After the correction, every draft was refused as closed for that day, so a leaked key could not be replaced.

**Cause.** `current_attempt` never fell, not even in a new epoch, because a recovery must also close the attempts of an epoch that the validator has forgotten.

**Fix.** The first approval, withdrawal or recovery of a later epoch lowers a `current_attempt` that is above the value of a withdrawal at that moment, if a quorum confirms the clock.
The new value is that of a withdrawal at the start of the process, computed from the monotonic clock.

**Why it is safe.** With correct clocks the condition never holds, so the modelled rules are unchanged. Otherwise the stored state is of an earlier epoch, so the validator has signed nothing in this one, except what it has forgotten.
It forgot that before its process started, and those attempts stay closed if the clocks were correct when it signed, which A6 assumes anyway.

**A draft that had not passed** when the clocks were corrected blocked its epoch in the same way, once more than f validators had approved it. The others may now approve that draft although it is ahead of their clocks,
if f + 1 seats report their approval of it. One of those is correct, so no new attempt is opened, and a withdrawal still closes every attempt that a correct validator has approved.

**What remains.** More than f validators that withdraw, recover or approve different drafts while the clocks of a quorum are ahead still block that epoch's amendment for the size of the error.
Lowering `current_attempt` within an epoch would end that. It is not done because a validator cannot tell this case from clocks that are now behind, where it would reopen the attempts that its recovery has closed.

**Cost.** None.

**Tests.** `an_amendment_during_a_clock_error_blocks_no_later_one`, `only_a_later_epoch_discards_the_attempt_of_a_clock_error`, `a_draft_of_a_clock_error_can_be_finished_after_the_correction`,
`a_future_draft_is_approved_only_after_more_than_f_others_have`, `known_issue_withdrawals_during_a_clock_error_block_no_amendment`.
