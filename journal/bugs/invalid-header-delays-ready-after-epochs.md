# A failed renewal of a proof kept a validator from `ready`

**Found by** seed 1391177 of the simulation, which combines changes of the retention with long outages. The faulty code is also in 0.3.0.

**Symptom.** With six validators, one was not `ready` 300 s after the faults had ended. It waited for four peers "to resolve their earlier votes",
which were for a dishonest app's headers on invalid encodings.

**Cause.** Three validators lacked the proof, so `RenewProof` got no quorum. The completer then sent `Complete` at once, with a new timestamp.
But `RenewProof` reserves its timestamp for the header, and voters refuse any other one for `MIN_STATE_VOTE_INTERVAL` with `Overloaded`.
That counts as an outage, so the attempt was postponed and never given up, and each retry failed in the same way.
Why the three lacked the proof was not traced. It was first certified over three minutes earlier, so they had probably deleted it at its expiry.

**Fix.** After a failed renewal, the completer uses `select_second_timestamp`, like its other second round. It keeps the renewal's timestamp,
or waits for the end of the reservation if a quarter of the vote window has passed. The voters' rules are unchanged.

**Cost.** An attempt can take 1 s longer after a slow, failed renewal.

**Test.** `a_state_is_completed_after_a_failed_renewal_of_its_proof`, in `repair_tests/proof_retention.rs`, failed before the fix.
The fix shifts the seed's random choices, so a temporary switch enabled it only at 280, 350 or 450 s of the failing run. Each of these runs passed, and ended within 12 s of the switch.
