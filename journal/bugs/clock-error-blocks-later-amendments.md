# An amendment during a clock error blocked all later ones

**Found by** an independent test of amendments. All clocks were a day ahead while an amendment passed. After the correction, every draft was refused as closed for that day, so a leaked key could not be replaced.

**Cause.** `current_attempt` never fell, not even in a new epoch, because a recovery must also close the attempts of an epoch that the validator has forgotten.

**Fix.** The first approval, withdrawal or recovery of a later epoch lowers a `current_attempt` that is above the value of a withdrawal at that moment, if a quorum confirms the clock.
The new value is that of a withdrawal at the start of the process, computed from the monotonic clock.

**Why it is safe.** With correct clocks the condition never holds, so the modelled rules are unchanged. Otherwise the stored state is of an earlier epoch, so the validator has signed nothing in this one, except what it has forgotten.
It forgot that before its process started, and those attempts stay closed if the clocks were correct when it signed, which A6 assumes anyway.

**Cost.** None.

**Tests.** `an_amendment_during_a_clock_error_blocks_no_later_one`, `only_a_later_epoch_discards_the_attempt_of_a_clock_error`.
