# A validator that missed a quota increase refused the app

**Found by** an independent test of the fixes to the gateway and to admission.

**Symptom.** After a pause in which the quota was raised, the validator refused the app's writes for about half of the pause.

**Cause.** The fix that lets unused allowance accumulate credited the pause at the old rate, and repair charged blobs that were written at the new one.

**Fix.** An increase is credited for the whole time in which the allowance has accumulated. Only the admin can cause one.

**Test.** `a_higher_rate_also_covers_the_time_before_it_was_known`.
