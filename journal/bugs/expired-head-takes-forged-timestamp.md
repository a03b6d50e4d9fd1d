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

**What remains.** The date can still be false if fewer than f + 1 of the answering peers agree, or for an app's last expired state below its head. A peer confirms that one with any state of at least its sequence,
so the timestamps cannot be compared. Storing such a copy as undated needs a stored flag, and was not built.

**Tests.** `a_new_seat_takes_no_forged_timestamp_for_an_expired_head`, and `known_issue_a_new_seat_takes_no_forged_timestamp_for_an_expired_state_below_the_head`, where the date is 7 s late.
