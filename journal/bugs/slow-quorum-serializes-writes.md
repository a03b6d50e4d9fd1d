# A quorum latency above 1 s serializes an app's writes

Found by an independent test under load. **Open.**

**Symptom.** With a quorum latency of 1.1 s and no overload, an app at one block a second in two calls fell behind for good, and got 429.

**Cause.** Every write slower than the fixed target of 1 s lowers the concurrency limit, and only a faster one raises it.

**Why it is open.** Nothing was built. The obvious fix is a target relative to the latency of a write that runs alone. But when many apps overload the validators, that latency is high too, so
each app would raise its target and add load. That needs an overload measurement with many apps, which was not made.

**Test.** `known_issue_a_quorum_latency_above_one_second_fails_writes_at_one_block_a_second`.
