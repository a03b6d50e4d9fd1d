# On a saturated uplink, all of a gateway's writes stall repeatedly

Found by an independent test of the writer's fixes. A regression of [removing the latency bound](backlog-never-drains.md).

**Symptom.** 30 apps each keep 64 blocks of 64 KiB in flight over 2 MB/s. No write succeeds for 20 to 30 s, repeatedly. Nothing is lost. With 2 blocks in flight there is no stall.

**Cause.** A write that is first in flight takes the other apps' queue as its base latency. The target rises with the queue, and all writers' limits grow together.

**Attempts.** Real processes of a debug build on a busy machine, one run of 240 s each. The figures are of the last 120 s.

| Change | Share of the link | Intervals of 10 s without a block | Why it was not kept |
|---|---|---|---|
| None | 67% | 4 | |
| A target of at most 2.5 s | not run | | At a round trip of 2.6 s, block 150 takes 1,039 s again |
| A target of at most 4.5 s | 91% | 2 | The stalls are only shorter |
| The base latency rises only after two slow writes | 97% | 0 | `a_quorum_latency_above_one_second_sustains_one_block_a_second` fails |
| The same, only above 2.5 s | 84% | 4 | No effect on the stalls |
| The same, only after a write above 250 ms | 88% | 3 | It also stalled for 50 s near the start |

**First fix.** The bound of 2.5 s is back, for bytes instead of writes. A slower round trip lowers a writer's limit on running uploads to 64 KiB, and each faster write adds its size.
A shared uplink's queue consists of bytes, so that bounds it, and a distant app with small blocks keeps its pipeline.

Scripted validators in virtual time, 30 apps, a link for about 160 blocks in 10 s:

| Writer | Blocks in each 10 s, after the first 40 s | Why it was not kept |
|---|---|---|
| Before | 0 to 323 | |
| A target of at most 4.5 s | 0 to 332 | The stalls remain |
| A target of at most 2.5 s, as before the regression | 60 to 210 | It serializes every distant app again |
| The byte limit | 60 to 210 | Kept |
| It also starts at 256 KiB | 60 to 210, from the first interval on. 100 apps wait 20 s | A new writer needs several writes to fill its window, and five tests of full windows fail |
| With that start, it grows additively above 1 s | 90 to 236 | A second rule for little gain |

Real processes of release builds behind a proxy of 2 MB/s, one run of 240 s each. The last two columns are of the last 120 s:

| Apps, and blocks in flight | Writer | Without a block at the start | Blocks in each 10 s | Share of the link |
|---|---|---|---|---|
| 30, 64 | Before | 10 s | 0 to 397, four times 0 | 96% |
| 30, 64 | After | 10 s, and 7 blocks in the next 10 s | 77 to 243 | 94% |
| 100, 16 | Before | 90 s | 0 to 340, twice 0 | 75% |
| 100, 16 | After | 70 s | 8 to 202 | 93% |

**Correction.** An independent test of that fix posted 512 KiB a second in two calls at a round trip of 1.5 s. After one pause it fell behind for good: two blobs together took 2.7 s,
which reset the limit each time. The bound is now 7.5 s for a whole write, which is the same for a block in one call, and a slower write lowers the limit only to the bytes still running.
The real-process figures above are from before this correction. Test: `large_blobs_that_take_three_seconds_are_uploaded_concurrently`.

**Cost.** While even a single write exceeds 7.5 s, blocks of 64 KiB or more are written one at a time. Writers in two calls or one round trip can queue up to three times as much as before the regression.

**Open.** Writers that have seen no slow write send their whole windows, as in the releases. If many do so together, nothing is certified until the link has carried those.
Equal apps also finish in phase, so single intervals fall below the 100 blocks of the older test, as they do with the target from before the regression.
One limit for all writers of a gateway was not tried.

**Tests.** `after_their_start_apps_on_a_saturated_uplink_certify_blocks_in_every_interval` fails without the fix. The two `known_issue_apps_on_a_saturated_uplink_*` show what is open.

An independent test measured the byte limit's cost at a round trip of 2.6 s: 16 of 90 blocks of 512 KiB, against 90 before it and 43 on `43a83c5`. At 2.3 s all pass.
The limit stays, since a saturated uplink is far more common than that round trip. `known_issue_large_blocks_at_a_round_trip_above_2500_ms_are_written_one_at_a_time` shows it.

**Later.** The [congestion window](../writer-window.md#one-congestion-window-for-each-client) replaced these rules and ended what was open here for apps that share a client. `known_issue_separate_clients_on_a_saturated_uplink_*` shows the rest.
