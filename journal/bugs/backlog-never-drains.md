# A writer's backlog never drained

Found by an independent test of distant writers, and by the promise check on saturated cores.

**Symptom.** At a round trip of 1.5 s, an app with 5 blocks a second stayed behind after an outage. Apps that post 8 sequences at once fell behind for good, and apps above
their quota got 16 to 61% of it.

| Cause | Fix |
|---|---|
| A write above 1 s and 1.5 times the shortest one cut the limit to the writes in flight, which is 1 at the end of a batch. With three round trips, ordinary variation did that | The threshold is 1 s for each round trip |
| Every round trip above 2.5 s was slow, whatever the distance | That bound [applies only to bytes](saturated-uplink-stalls-writes.md). One of 2 s applies to the writes that start before any has been certified |
| A dropped or failed write set the base latency | Only certified writes do |
| Calls timed out in the order of their sequences, so the next one was always awaiting its retry. The chain advanced at exactly the offered rate, a timeout behind | A call that fails before its start takes the later sequences with it, and their retries arrive together |

Without the bound, 128 blobs started at once, and half of their states waited for the window until they timed out. So with less than two block durations left, an upload
starts only while fewer than 32 writes are in flight.

Simulated validators, one of four down, one run each:

| Load | Before | After |
|---|---|---|
| 5 blocks a second at 1.5 s, an outage of 35 s: latency of block 750 | 53 s | 4.5 s |
| 1 block a second at 2.6 s: latency of block 150 | 1,039 s | 7.8 s |
| 64 blocks in flight, round trips of 20 to 800 ms: share of the quota, with its burst | 46% | 104% |
| Two calls at four times the quota, 100 to 1,500 ms | 51% | 96%, and 81% with other random round trips |

Real processes behind a proxy with round trips of 20 to 800 ms, one run each: an app with 64 blocks in flight and a quota of 40 got 24.1 a second before, and 40.1 after. An app with
batches of 8 drained its backlog with both writers. Where a batch took 1.1 s, it fell behind with both, since it awaits each batch before it posts the next.

**Wasted quota** was a small part. A retry joins its block in the window, and is not charged. One that arrived after the certificate uploaded again if its lookup exceeded a quarter
of its remaining time: 2 of 128 blocks at a round trip of 1.5 s and a timeout of 10 s. Half of the time still left one. The lookup now asks the silent validators last.

**Not removed.** Without the rule that two late writes stop new uploads, saturated validators with a capacity of 150 blocks certified 85, and 36 calls timed out.

**Cost.** Apps that overload the validators can queue 3 s of writes there instead of 1 s. In that model, 133 two-call blocks ended within 10 s, against 163 before; one-call blocks were unchanged.

**Open.** An app with far more than 64 sequences in flight, a timeout of 10 s and 3 s between retries still stayed 7 to 132 s behind. With 64 in flight, or the default timeout, it drained.
In `known_issue_with_short_timeouts_and_slow_retries_an_app_drains_its_backlog`, block 750 takes 132 s in one call, and 10 s in two.

**Tests.** The three in `backlogs.rs`, `a_batch_is_pipelined_after_one_with_varying_round_trips`, `a_dropped_call_does_not_serialize_a_distant_writer` and
`retries_after_timeouts_upload_each_block_once` fail without the fixes. `saturated_validators_keep_their_goodput` is the model of overload.

**Later.** The [congestion window](../writer-window.md#one-congestion-window-for-each-client) replaced these rules and ended what was open here. The tests lost their prefix.
