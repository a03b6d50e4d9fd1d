# Finishing a draft of a clock error gave two amendments for one epoch

**Found by** an independent review of the rules for amendments, before any release had the rule, and shown with four processes and one dishonest operator, L.

1. V0 and L approve A while the clocks of a quorum are an hour ahead. The clocks are corrected.
2. V1, whose clock was never wrong, approves A, since f + 1 seats report it. L hides the prepare certificate.
3. V1 loses its disk, and recovers from V0, V2 and L, who denies the lock.
4. V1, V2 and L certify B with an attempt of the present, and L hides that certificate. Then V0, V1 and L certify A, whose attempt is higher.

**Cause.** A6 closes the attempts up to twice `clock_allowance` ahead, so it needs every forgotten approval to be below that. The rule let V1 sign beyond it.
Its f + 1 reports show one correct validator with that attempt, and it takes f + 1 of them to block the lower ones.

**Fix.** The rule is removed. With 2f + 1 reports it would be safe and useless, since those are a prepare certificate.

**Cost.** A draft that more than f have approved during a clock error [blocks its epoch](clock-error-blocks-later-amendments.md) for the size of the error, as in 0.3.0.

**What remains.** If V1 itself approves with a clock that is ahead, and loses its disk before that attempt's time, the same steps fork the epoch. The rules of 0.3.0 are the same there. The loss may follow the correction.
Only V0 then reports the attempt. If a recovery adopted one peer's attempt, a liar could exclude every recovered validator from all amendments.
A fix needs approvals that a recovery can void at a quorum, which changes the prepare certificate, and was not built. The runbook delays such a recovery.

**Tests.** `a_future_draft_is_refused_although_more_than_f_others_have_approved_it`, `known_issue_a_recovery_closes_an_attempt_that_was_approved_during_a_clock_error`.
