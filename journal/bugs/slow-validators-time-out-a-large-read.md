# Slow validators made a large read time out

**Found by** an independent test of the reads, before any release had the bug. Each validator's uplink needed 8 s for its fragment of 64 MiB, and those of `f` validators 36 s.
A read that asked one of them failed after 30 s, with 4 and with 16 validators. Before [the rules for narrow links](../narrow-links.md) it took about 10 s.

**Cause.** A fetch cannot tell slow validators from those that its own full link starves. It awaited them while they had a sixth of the median rate, or together half of the measured one, whatever its deadline.

**Fix.** While at most `f` validators are awaited, the fetch extrapolates their combined rate. If that misses the deadline and a correct validator can still meet it, every request of that fetch is late after 2 s.
On a full link the combined rate is the link's, so such a read would fail anyway. Replacing only the first slow validators failed with 100, since some replacements were slow too.

**Cost.** The reads above take 19 to 20 s. Reads that just fit their timeout on 10 Mbit/s still download 1.05 times: 30 MiB from 16 validators in 27 of 30 s, and 64 MiB from 100 in 57 of 70 s.

**A second fix.** Slow validators that met the deadline were still awaited: 28 s instead of 8. On a full link, the remaining requests take over the share of those that have ended.
So if their mean rate stays below 75% of the measured one, for a second and for a quarter of the median latency, the link has spare capacity. A request is then late below half of the median response's rate.
Such reads take 19 s in virtual time with 4, 7 and 16 validators, and 19 to 21 s if every third of 16 or 100 is slow.

The first version judged replacements only after a whole median latency, and abandoned the replaced requests. A read from 100 validators then timed out. Now a replacement is judged after 2 s, as long as
one concurrent request reaches 75% of the median rate. Without that condition, replacements on a link that they fill would cause ever more of them.

**What remains.** If nearly all of the first `k` validators are slow, the rate falls too little. With 33 of 34, a read took 23 s: `known_issue_slow_validators_with_nearly_all_requests_at_most_double_a_large_read`.
Extra requests as a probe were not built, since enough of them to show a difference would cost a seventh of a narrow link.
By reading, liars that slow down only near the deadline can still fail a read whose fragments take several seconds. Before the second fix, one of 18 reads timed out with six at once from one address.

**Tests.** `slow_validators_are_replaced_before_they_make_a_read_time_out`, `slow_validators_at_most_double_a_large_read` and `slow_replacements_of_slow_validators_are_replaced`.
