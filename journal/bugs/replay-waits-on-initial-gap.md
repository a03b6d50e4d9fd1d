# `--from oldest` waited on expired blobs until retained ones were deleted

**Found by** an independent test of the audit commands, with 2 silent validators of 7 and a retention of 60 s. Two replays took 101 and 81 s, and missed 690 and 285 blocks.

**Cause.** The replay started at sequence 0 although it had found the end of the initial gap. It fetched half-deleted blobs only to discard them, and waited for the silent validators at each.

**Fix.** It starts at the end of the gap. The same case then took 0.6 s and missed no block, in one run.

**Cost.** An invalid encoding in the initial gap is no longer reported, and the first block's link to its expired predecessor is not checked.
A replay from a numeric start still waits at such blobs.

**Test.** `from_oldest_fetches_no_block_of_the_initial_gap`.
