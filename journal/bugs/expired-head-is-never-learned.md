# A running validator never learned a head that had expired

**Found by** a seed of the simulation with long outages, and again by an independent test of amendments.

**Symptom.** A validator is cut off, or its disk is full, for longer than the retention, and an app writes its last state meanwhile. That validator kept the earlier head until a restart.
After two amendments it also refused that head from the app's next writer, so a quorum that needed it certified nothing.

**Cause.** Comparisons carry only unexpired certificates, and heads were fetched only after a start. No old certificate is taken from an app (S25), on the assumption that a true one arrives from the peers.

**Fix.** In a network with a retention, a validator compares the summaries of all apps with one peer every 20 s, and merges the heads (`app_sync.rs`). When an app submits an old certificate above its head, it also asks its peers for that app at once.
It adopts no lock this way: a liar could plant one at any time, and not just at a start.

**Cost.** One summary for each app every 20 s, and the state of each app that has an unfinished header.

**Tests.** `a_validator_learns_a_head_that_expired_while_its_disk_was_full` and `a_missed_head_that_is_expired_and_old_blocks_no_write`.
