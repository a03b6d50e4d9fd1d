# `audit replay --all` let the blocks of later apps expire

**Found by** an independent test of the audit commands, with 20 apps and a retention of 100 s.

**Symptom.** A replay four times as fast as the writers missed 7 blocks that were retained at its start, and reported a `missed_count` of 168.

**Cause.** It read 16 whole chains before the oldest block of the 17th. Once a block of that app had been deleted, its whole initial gap counted as missed.

**Fix.** With a retention, chains are read in slices of 16 to 512 blocks, the app with the oldest unread block first. Each slice costs one more head query.
Starting all apps at once, as a follower does, was rejected: each reads up to 8,192 certificates ahead, and without retries the queue of their checks would exceed the timeout.

A replay that is slower than the writers still misses blocks. Their count was [corrected later](missed-count-includes-initial-gap.md).

**Test.** `with_a_retention_no_app_waits_for_the_whole_chains_of_others`.
