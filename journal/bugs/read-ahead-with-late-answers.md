# A replay reads little ahead when validators answer after more than 1 s

**Found by** an independent test of the reads. With a round trip of 1.2 s, a replay of 100 MiB from 7 validators took 39 s, and 19 s before [the download window](../narrow-links.md).
With 0.6 s it took 13 instead of 9 s, and with 0.1 s, 2.0 instead of 1.5 s. Each figure is of one run.

**Causes.** The window was what arrived in the last second. If a fetch took longer, each round trip added only a few blocks to it.
And replays that started together each charged half of the buffer to the window for a first block of unknown size, so they read those blocks one after another. Only a trace on real sockets showed that.

**Fix.** A longer interval would lengthen the queue on a narrow link, and one fetch's latency does not tell distance from such a queue. A comparison does: a fetch that started behind others, and took at most
1.5 times as long as the shortest, met no queue. Its bytes count four times, and for its own duration if that exceeds a second.
A first block is charged by the reader's latest estimate once it has waited, in the window and in the buffer.

| Round trip | 0.3.0 | The first change alone | Both |
|---|--:|--:|--:|
| 0.1 s | 1.5 and 1.9 s | 2.7 s | 2.4 s |
| 0.3 s | 4.1 and 4.5 s | 6.2 s | 4.4 s |
| 0.6 s | 8.2 and 8.5 s | 13.2 s | 8.2 s |
| 1.2 s | 16.4 and 16.9 s | 24.2 s | 17.3 s |

Each figure is one run of 8 apps on a busy machine. The last two columns are of the development profile.

**Cost.** None was seen behind 10 Mbit/s with 16 validators: a replay got 93% of the link and downloaded 1.06 times its bytes, and 8 ranges 89% and 1.12 times. Earlier runs of ranges had 92% and 1.09.

**Tests.** `a_replay_reads_far_ahead_of_validators_that_answer_late` and `concurrent_replays_do_not_read_their_first_blocks_one_after_another`.
`a_distant_replay_downloads_each_block_once_through_a_narrow_link` guards against a window that overshoots.
