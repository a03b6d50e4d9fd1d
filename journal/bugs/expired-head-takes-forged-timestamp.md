# A new validator stored a forged timestamp for an expired head

**Found by** a review of [the times of old certificates](../old-certificate-times.md), and shown in the simulation. A liar with an old epoch's keys offered a true head with a false time, and its correct peers confirmed that copy.

**Cause.** Among validators, all expired copies count as equal, so that a head with several true timestamps still reaches every validator.

**Fix.** A validator first polls for an expired head as if it had not expired. If that does not confirm the offered copy, and f + 1 peers have one other copy, it fetches theirs.
During a recovery it also waits for 2f + 1 answers, which the full pass needs anyway. Only if no f + 1 copies agree does any expired copy still confirm.

| Rejected | Reason |
|---|---|
| Refuse the offer, and fetch nothing | If correct peers have two true copies, liars can side with the other one against each offer |
| Replace a stored head later | The false date is served until then, and the log would need a record that replaces a head |

**Cost.** If the offered copy is not confirmed, the import asks all peers, and waits up to 1 s for a silent one. The app can be suspended until the next check.

## The rest

The date could still be false if no f + 1 copies agreed, and for an app's last expired state below its head, whose timestamp was never compared. In the simulation it was 7 s late.

**Fix.** Both now take one path. If the poll does not confirm the offered timestamp, the validator fetches the copies of the peers that have one, and keeps that with the most support.
Let j liars report copies below all correct ones. Each of those has a support of at most j, and the lowest correct copy has at least j + 1, provided that f + 1 correct peers hold one. The same holds above.
So the result lies within the correct copies, although a liar may withhold the median. This replaces the search for equal copies, and the second poll.

**Cost.** Up to one `GetStates` for each holder, for a state whose offered copy is not confirmed.

**What remains.** If at most f correct peers deliver a copy within the timeout, f liars can outweigh them. A validator then cannot tell the two groups apart, and refusing the state would suspend its app for good
(`known_issue_a_single_correct_copy_of_an_expired_head_outweighs_a_forged_one`).
A peer that has expired a later state answers with that one's timestamp, which widens the range until this validator expires that state too.

**Tests.** `a_new_seat_takes_no_forged_timestamp_for_an_expired_head`, `a_new_seat_takes_no_forged_timestamp_for_an_expired_state_below_the_head`, `a_new_seat_takes_no_forged_timestamp_for_an_expired_state_without_equal_copies`.
