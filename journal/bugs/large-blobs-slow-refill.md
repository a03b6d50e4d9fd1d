# A refill of large blobs was slower than the nominal load

**Found by** calculation from [the fix for small blobs](small-blobs-slow-refill.md).

**Cause.** Beside slow votes the window shrinks to as few as 4 batches, each pauses for 100 ms, and a batch of blobs of 16 KiB or more lists 8.
With 4 validators and syncs of up to 100 ms, a refill of 16 KiB blobs runs at 229 a second in virtual time.

**Attempt.** With batches of 1 MiB instead of 128 KiB it ran at 1,403 a second, and the tests of slow links passed. That was not kept:

- Blobs of 128 KiB or more, such as the nominal 512 KiB, still get batches of 8.
- On a slow link a batch takes up to eight times as long, against the same stall duration and timeout. That follows from the code, and was not measured.

**Fix.** The pauses are gone, batches grow with the window and so stay short on a slow link, and a batch's deliveries share a sync ([rebuild.md](../rebuild.md)).

**Test.** `a_refill_of_large_blobs_beside_slow_votes_is_three_times_as_fast_as_the_nominal_load` replaces the expected failure, with the same scenario and three times its limit.
