# An amendment during a clock error blocked all later ones

**Found by** an independent test of amendments. All clocks were a day ahead while an amendment passed. After the correction, every draft was refused as closed for that day, so a leaked key could not be replaced.

**Cause.** `current_attempt` never fell, not even in a new epoch, because a recovery must also close the attempts of an epoch that the validator has forgotten.

**Fix.** The first approval, withdrawal or recovery of a later epoch lowers a `current_attempt` that is above the value of a withdrawal at that moment, if a quorum confirms the clock.
The new value is that of a withdrawal at the start of the process, computed from the monotonic clock.

**Why it is safe.** With correct clocks the condition never holds, so the modelled rules are unchanged. Otherwise the stored state is of an earlier epoch, so the validator has signed nothing in this one, except what it has forgotten.
It forgot that before its process started, and those attempts stay closed if the clocks were correct when it signed, which A6 assumes anyway.

**Review.** An independent review agrees with that rule. A validator that has forgotten an approval of this epoch can end its recovery in an earlier one only if further disks are lost, since a quorum of this epoch confirmed its clock.
A second rule let the others finish a draft that more than f had approved during the error. It [gave two amendments for one epoch](future-approval-forks-an-epoch.md), and was removed.

**What remains.** More than f validators that withdraw, recover or approve an unfinished draft while the clocks of a quorum are ahead still block that epoch's amendment for the size of the error.
Lowering `current_attempt` within an epoch would end that. It is not done because a validator cannot tell this case from clocks that are now behind, where it would reopen the attempts that its recovery has closed.

**Cost.** None.

**Tests.** `an_amendment_during_a_clock_error_blocks_no_later_one`, `only_a_later_epoch_discards_the_attempt_of_a_clock_error`,
`known_issue_approvals_during_a_clock_error_block_no_amendment`, `known_issue_withdrawals_during_a_clock_error_block_no_amendment`.
