# Goodput falls when thousands of apps overload the validators

**Found by** [load tests](../load-signal.md): with 3,000 apps that start at once, goodput fell from 1,450 to 700 blocks a second.

**Cause.** One part is known. A writer started a queued upload whatever was left of its timeout. Behind a long queue, that block
ended after its timeout, and the validators' work for it did not count as goodput.

**Fix.** An upload that has waited for a tenth of its timeout starts only if twice the duration of recent blocks is left. That duration is the shorter of two consecutive
certified writes, so one pause refuses nothing, and an app that never waits is never refused. The case of 3,000 apps was not run again.

300 apps offered 120,000 blocks of 4 KiB in 40 s to four validators on two cores. Each figure is one run of a debug build at a load average of 40 to 100, so the certified counts are noisy.

| Writer | One call: certified / timed out | Two calls |
|---|---|---|
| With [one round trip](../blob-before-header.md) and a fixed target latency | 59,104 / 0 | 15,295 / 0 |
| Three round trips, and a [target of twice the base latency](slow-quorum-serializes-writes.md), at least 1 s for each. The duration is checked at a call's arrival | Not run | 7,861 / 5,041 |
| It is checked at the upload's start | 2,818 / 17,343 | 15,313 / 857 |
| A target of 1.5 times the base, at least 1 s for the whole write. A slow first write cuts the limit to the part in use | 24,812 / 0 | Not run |
| The same, but to no less than 8, or a distant app's burst of 64 would take six writes | 12,497 / 180 | 15,092 / 19 |
| A first write is late after 250 ms for each round trip (chosen) | 28,956 / 54 | Not run |

The third row certified none of the blocks after its first 5 s: the limit had never fallen, so each app sent its backlog at once.

**Open.** At nominal load with 100 validators on one disk, latency rose after 14 to 16 s. Ten validators with the same load each showed no such step and no failed write, in one
run of 40 s on a disk (p99 8.1 s) and one in memory (0.85 s). A validator reaches the checkpoint threshold of 64 MiB after about 14 s, and all do so together, but [the disk alone explains the stall](../time-at-the-limits.md#one-shared-disk).

**Tests.** `behind_a_long_queue_a_block_is_certified_in_time_or_refused_unsent`, `a_backlog_starts_gradually_after_a_single_slow_write`.
