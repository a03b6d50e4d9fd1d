# A clock error and a lost disk gave two amendments for one epoch

**Found by** an independent review of the rules for amendments, and shown with four processes and one dishonest operator, L.

1. V0, V1 and L approve A while the clocks of a quorum are an hour ahead. L hides the prepare certificate, and the clocks are corrected.
2. V1 loses its disk, and recovers.
3. V1, V2 and L certify B with an attempt of the present, and L hides that certificate. Then V0, V1 and L certify A, whose attempt is higher.

**Cause.** A recovery closed the attempts up to its clock, so it needed every forgotten approval to be below that.
The same clocks [blocked an epoch](clock-error-blocks-later-amendments.md), because no validator could pass a high attempt without forking it in this way.

## Two fixes that failed

| Rule | Result |
|---|---|
| Approve a future draft that f + 1 seats report | V1 then forks the epoch although its own clock was never wrong. Removed |
| A validator stores a *decision* once q seats report its lock, and then commits no other amendment | Safe with one lost disk. A second loss forgets the decision. With one loss, V0 locks on A while V1 and V2 have decided on B, and no retry ends that. Removed |

## The fix: reservations

A recovering validator needs a bound on its forgotten approvals. Peers can store one, but a bare number does not work. If V0 reports a high attempt and V2 knows none,
V1 cannot tell whether V0 or the silent L is the liar. If it believes V0, a liar can exclude it with the highest `u64`. So the bound has q signatures, and is called a *reservation* (A7).

- Before a validator approves or closes an attempt, a quorum stores a reservation that is at least as high. Before it commits, a quorum has its lock.
- A recovery takes the highest reservation and lock in its full pass, and closes every attempt up to that reservation.
- A validator signs a reservation for the present, or for 1 ms above the one that it has. So attempts rise without waiting for a clock, and cannot be exhausted.

**Why it is safe.** At some instant before a signature left, f + 1 correct validators had its reservation or lock. Take the first later recovery of one of them. Its full pass has 2f + 1 of 3f peers, and so
one of the f others, which still has that value or a higher one. By induction every later recovery finds it, however many disks are lost in turn. The recovered validator therefore keeps each promise of its forgotten signatures,
and the argument for A2 to A4 applies. Clocks only choose attempts and date the certificate.

The common instant matters. A seat can answer, lose its disk, and recover from peers that receive the value later, and the model forks with two such losses.
The poll therefore counts a seat only for the time between two answers with one boot id, which assumes nothing about delays.

| Rejected | Reason |
|---|---|
| A recovery adopts the highest attempt that a peer reports | The liar's `u64` above. V0 can also approve A after the recovery, when nobody but L knows of V1's approval |
| A recovered validator abstains until the next epoch | Epochs last for years, so lost disks would add up to more than f |
| Sign the reports of a lock, so that a decision has a proof | It ends the fork and not the stall: both A and B can get such a proof |
| Only operators' commands sign reservations | A liar could then cause none. But approvals would wait for a further round among the operators, and a recovery could not reserve |
| No withdrawal after the full pass | The reservation alone is safe. But release 0.3.0 reserved nothing, so the present must be closed too, and that must be provable in case the clocks are ahead |

**Removed.** The stored decision, the comparison of clocks before each approval and withdrawal, the rule that lowered `current_attempt` in a later epoch, and the waits of 10 s after a recovery and 15 s after a withdrawal.

**Model.** `agreement` now has arbitrary clocks: any attempt can be reserved, and a recovery reads the lowest time. It runs the product's rules with one liar.
It refutes the rules of 0.3.0 with one wipe, and the stored decision with two.

**Cost.** The first approval of a draft, each withdrawal and each recovery take one round of signatures and one small sync on every validator. A commit takes two polls instead of one, and no sync for a decision.
A liar can cause one such sync in 20 s, after a burst of 32. The state's last byte became flags, and the values of 0.3.0 read as before.

**Limits.** An approval that 0.3.0 signed has no reservation, so a recovery closes it only by the clock, as 0.3.0 did. That matters only until the size of a clock error from before the upgrade has elapsed.

**Tests.** `two_lost_disks_after_a_clock_error_certify_no_second_amendment`, `a_forgotten_approval_from_a_clock_error_certifies_no_second_amendment`, `a_decision_against_a_higher_lock_blocks_no_retry`,
`an_approval_and_a_withdrawal_need_a_quorum_that_stores_their_reservation`, `a_liar_gets_a_limited_number_of_reservations_and_forges_none`, and those of `stable_quorum.rs`.
