# f validators that were not `ready` blocked every other key rotation

**Found by** a review of the rules for amendments, and listed as a known issue. With one validator of four down or lying, a leaked key of another could not be rotated.

**Cause.** H7 counted every seat with new keys as a new validator without data, since an amendment does not say who holds the keys.

**Fix.** An approving validator asks each such seat with `ConfirmNextKey`, on a connection that pins the seat's present key. A seat that confirms, and does not move, keeps its data and its locks, so it does not count.
A seat that lies is faulty already, and stays one faulty seat. An amendment of such rotations alone skips H7.

**Cost.** One more request. An operator who deletes the next key between the last approval and the certificate loses the seat, and H7 has not reserved for that.

**Review.** An independent review agrees. The new identity key signs the vote key, so a confirmation covers both, and H7 has no part in the choice of one amendment for each epoch.
With one of four validators down, a test rotated the other three in turn. Another key in the next key file was refused, and the fourth validator followed when it returned.

**Tests.** `a_key_is_rotated_while_another_validator_is_down`, `a_seat_that_holds_its_new_keys_counts_only_if_it_moves`.
