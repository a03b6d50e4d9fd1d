# An amendment was approved beside a failed disk, and halted the network

**Found by** an independent test of the fault model's assumptions. Every write of one validator of four failed, and its `/ready` was 503. The others approved the replacement of another seat, after which no quorum could vote.

**Cause.** H7 tested only the state `ready`, which a validator keeps with a full, failed or stalled disk.

**Fix.** H7 and the review of a draft use the function behind `/ready`. A suspension alone does not count, since an app can make one permanent.

**Cost.** While more than f validators have a problem, such as a full disk, no seat can be replaced or moved. Rotations, the retention and the admin key are unaffected.

**Test.** `a_seat_is_not_changed_beside_a_failed_disk_but_beside_a_suspension`.
