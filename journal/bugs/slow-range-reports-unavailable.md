# A slowly read range reported a stored block as unavailable

**Found by** an independent test of the clients, on 0.3.0. A client read a range at 730 KiB/s, and the response ended with `unavailable` at the first block above 1 MiB, on a healthy network.

**Cause.** The read-ahead refuses a blob that exceeds its reservation, and tells the download to start again with a larger one. The download looked at that message only when no block was ready,
and for a slow client one always is. Meanwhile the refused read ran into its timeout.

**Fix.** The download checks for a refusal first.

**Cost.** The blocks that were read ahead are read again, at most once for each doubling of the block size.

**Test.** `a_slowly_read_range_continues_at_a_larger_block`.
