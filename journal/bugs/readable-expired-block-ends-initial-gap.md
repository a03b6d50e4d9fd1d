# `--from oldest` counted blocks of the initial gap as missed

**Found by** an independent test of [a fix of expired ranges](stored-expired-state-hides-retained-one.md), which had made it frequent: 13 of 177 replays exited with 4, with no fault and a retention of 30 s.

**Cause.** The replay now started among expired blocks that validators were deleting. The first one that was still readable ended the initial gap.

**Fix.** A block that had expired at the start belongs to that gap, readable or not.

**Test.** `an_expired_block_that_is_still_readable_belongs_to_the_initial_gap`.
