# A replay reads little ahead when validators answer after more than 1 s

**Found by** an independent test of the reads. With a round trip of 1.2 s, a replay of 100 MiB from 7 validators took 39 s, and 19 s before [the download window](../narrow-links.md).
With 0.6 s it took 13 instead of 9 s, and with 0.1 s, 2.0 instead of 1.5 s. Each figure is of one run.

**Cause.** The window is what arrived in the last second. If a fetch takes longer, each round trip adds only a few blocks to it.

**Open.** A longer interval would lengthen the queue on a narrow link, and the latency of a fetch does not tell a late validator from such a queue. No fix was tried.

**Test.** `known_issue_a_replay_reads_far_ahead_of_validators_that_answer_late`.
