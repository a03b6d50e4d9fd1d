# A quorum latency above 1 s serializes an app's writes

Found by an independent test under load.

**Symptom.** With a quorum latency of 1.1 s and no overload, an app at one block a second in two calls fell behind for good, and got 429.

**Cause.** Every write slower than the fixed target of 1 s lowered the concurrency limit, and only a faster one raised it.

**Fix.** A write above 1 s is slow only if its round trips take 1.5 times the base latency, or 2.5 s. The base is the latency of the last write that had no other one ahead of it,
or any shorter one since. A limit that has fallen to 1 therefore measures the base again.

**Cost.** A writer cannot tell distance from other apps' queue. When many apps overload the validators, their targets rise to the upper bound, which is below the 3 s after which
requests are repeated. Above a quorum latency of 2.5 s, writes still ran one at a time, until [the next fix](backlog-never-drains.md).

**Test.** `a_quorum_latency_above_one_second_sustains_one_block_a_second`.
