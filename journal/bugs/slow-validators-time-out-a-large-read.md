# Slow validators made a large read time out

**Found by** an independent test of the reads, before any release had the bug. Each validator's uplink needed 8 s for its fragment of 64 MiB, and those of `f` validators 36 s.
A read that asked one of them failed after 30 s, with 4 and with 16 validators. Before [the rules for narrow links](../narrow-links.md) it took about 10 s.

**Cause.** A fetch cannot tell slow validators from those that its own full link starves. It awaited them while they had a sixth of the median rate, or together half of the measured one, whatever its deadline.

**Fix.** While at most `f` validators are awaited, the fetch extrapolates their combined rate. If that misses the deadline and a correct validator can still meet it, every request of that fetch is late after 2 s.
On a full link the combined rate is the link's, so such a read would fail anyway. Replacing only the first slow validators failed with 100, since some replacements were slow too.

**Cost.** The reads above take 19 to 20 s. Reads that just fit their timeout on 10 Mbit/s still download 1.05 times: 30 MiB from 16 validators in 27 of 30 s, and 64 MiB from 100 in 57 of 70 s.

**What remains.** Slow validators that meet the deadline are still awaited, for up to 8 times a correct one's latency: `known_issue_slow_validators_at_most_double_a_large_read`.
By reading, liars that slow down only near the deadline can still fail a read whose fragments take several seconds. With six such reads at once from one address, one of 18 still timed out beside slow validators.

**Test.** `slow_validators_are_replaced_before_they_make_a_read_time_out`.
