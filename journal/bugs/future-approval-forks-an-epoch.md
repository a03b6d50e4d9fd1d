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

## The decision

The same steps forked the epoch if V1 itself approved A with a clock that was ahead, and lost its disk before that attempt's time. The rules of 0.3.0 are the same there.

**Cause.** In step 4, V1 and V2 give up B although they have committed it. A validator could not tell whether its commit had completed a certificate, so a higher prepare certificate always had to win.

**Fix (A7).** A validator first locks, then waits until q seats report that lock with an open attempt, syncs that decision, and only then commits. After a decision it commits no other amendment in that epoch.

**Why it is safe.** The rule only withholds commits, so it adds no fork. Two certificates for one epoch share f + 1 signers, so a correct validator has signed both, and has lost its disk between its two decisions. That holds with any clocks.

Suppose that this is the only loss, and B was decided first. A decision on B had f + 1 correct validators locked on B, so the recovery finds that lock, or a higher one, at one of the f others.
A decision on A needs a prepare certificate of a higher attempt, since those validators have closed the lower ones. It needs the approval of one of them. None approves A while it is locked on B,
and one that had approved A before would have refused the lock, unless it had forgotten that approval in another loss.

**Why it blocks nothing.** A seat reports an open lock exactly when it would have committed before, which the model's product test asserts. So a decision is what a certificate was, and with correct clocks the model shows that no rival can follow it.
The correct validators are a quorum of reports, so the retry after a withdrawal still needs no liar.

| Rejected | Reason |
|---|---|
| A recovery adopts the highest attempt that a peer reports | A liar could exclude every recovered validator from all amendments. V0 can also approve A after the recovery, when nobody but L knows of V1's approval |
| A recovery waits until 2f + 1 peers report no future attempt | The same gap. With four validators, one withdrawal during a clock error would also block every recovery |
| A recovered validator refuses prepare certificates with its own forgotten signature | V0, V2 and L commit A without it |
| A lock is never replaced | Two correct validators with different locks would block the epoch |
| A recovery adopts a peer's decision | A liar could claim one for any prepare certificate, and block the epoch with correct clocks |

**Cost.** Each amendment takes one more sync and one poll of all seats on each validator. `Commit` waits for that poll, and answers `Done` if it fails.
The stored flag `is_recovering` has a third value, and earlier values read as before. Where the epoch forked, it can now stall instead, if V0 locks on A and L withholds both the certificate for B and its votes.
No withdrawal or retry ends that (`known_issue_a_decision_against_a_higher_lock_blocks_no_retry`).

**What remains.** If V1 or V2 loses its disk again after committing B, while L still hides that certificate, it forgets the decision, and A can be certified too.
A fix needs signed reports, so that a decision has a proof, stored at a quorum before the commit. That is a new stored certificate and a further round, and was not built.

**Tests.** `a_future_draft_is_refused_although_more_than_f_others_have_approved_it`, `a_forgotten_approval_from_a_clock_error_certifies_no_second_amendment`,
`a_decision_needs_a_quorum_of_open_locks_and_lasts_for_its_epoch`, `known_issue_two_lost_disks_after_a_clock_error_certify_no_second_amendment`.
