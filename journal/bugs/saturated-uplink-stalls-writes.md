# On a saturated uplink, all of a gateway's writes stall repeatedly

Open. Found by an independent test of the writer's fixes. Probably a regression of [removing the latency bound](backlog-never-drains.md).

**Symptom.** 30 apps each keep 64 blocks of 64 KiB in flight over 2 MB/s. No write succeeds for 20 to 30 s, repeatedly. Nothing is lost. With 2 blocks in flight there is no stall.

**Likely cause.** A write that is first in flight takes the other apps' queue as its base latency. The target rises with the queue, and all writers' limits grow together.

**Attempts.** Real processes of a debug build on a busy machine, one run of 240 s each. The figures are of the last 120 s.

| Change | Share of the link | Intervals of 10 s without a block | Why it was not kept |
|---|---|---|---|
| None | 67% | 4 | |
| A target of at most 2.5 s | not run | | At a round trip of 2.6 s, block 150 takes 1,039 s again |
| A target of at most 4.5 s | 91% | 2 | The stalls are only shorter |
| The base latency rises only after two slow writes | 97% | 0 | `a_quorum_latency_above_one_second_sustains_one_block_a_second` fails |
| The same, only above 2.5 s | 84% | 4 | No effect on the stalls |
| The same, only after a write above 250 ms | 88% | 3 | It also stalled for 50 s near the start |

**Not tried.** One concurrency limit for all writers of a gateway.

**Test.** `known_issue_apps_on_a_saturated_uplink_make_steady_progress`.
