# A refill of small blobs was slower than the writes

**Found by** an independent test of 4 validators, where a refill of 4 KB blobs fell from 58 to 21 blobs a second after about 3,000, and by the promise check,
where a validator on saturated cores repaired 55 blobs a second beside 300 writes.

**Causes.**

1. A requester's allowance is computed from stored bytes, but each blob cost at least 64 KiB of it. With a small history a repairer refused after 1,024 blobs, for an hour.
2. A batch had 8 blobs, whatever their size, and each batch pays a pause, several round trips and a sync.

**Fix.** Against the share of the history, a decoded blob costs about what it takes to store. The minimum allowance, the rate limit and an unavailable blob keep the 64 KiB.
A batch lists up to 64 blobs, if the latest repaired ones suggest that they total at most 128 KiB. A repairer of an earlier release handles the first 8.

**Cost.** Repair takes more CPU time from slow votes while it lasts. A peer that pretends to recover gets its four shares of small blobs too.
Batches of blobs of 16 KiB or more are unchanged, and so is their rate.

**Tests.** Without the fix, the validator decodes 912 of 4,000 blobs itself in `a_refill_of_small_blobs_stays_within_the_allowance_of_the_repairers`.
`a_refill_beside_slow_votes_is_faster_than_the_nominal_load` measures 160 blobs a second in virtual time without it, and 1,428 with it.
