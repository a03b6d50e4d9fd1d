# A restart of a gateway with hundreds of apps delayed their blocks

**Found by** two independent tests of gateway restarts, with 4 validators at a round trip of 150 ms. The pending blocks of 300 apps were finished
after 28 to 40 s, against the promised 10 s. With 900 idle apps, every write waited 17 to 21 s.

**Causes.**

1. A gateway synchronized 16 apps at a time, and rounds and intents had made a synchronization about ten round trips long.
2. An unread log of up to 1 MiB reserved its file size, the preallocated 516 KiB, until its synchronization. Above 524 apps that filled the small write budget.

**Fix.** 128 apps are synchronized at a time. Of those with more than 64 KiB pending, 16 are at first: each that takes up to 4 s raises that limit by one, and a slower one lowers it.
A small log keeps its file size only during the read, and then the sizes of its pending blocks, as a large one does.
A reload of pending blocks also reads the log's finished blocks, which no budget covers, and which the limit of 16 had bounded. It now runs on the 16 read
threads, and returns only the pending blocks.

| At 150 ms, one run each, on a saturated machine | Before | After |
|---|---|---|
| 4 validators, 300 pending blocks: the last certificate's timestamp | 28 s | 4.2 s |
| 4 validators, 900 idle apps: the slowest of 20 writes | 21 s | 3 s |
| 100 validators, 299 pending blocks: all heads are visible | 37 s | 13 s |
| The same: a new write after 1 s | 6.2 s | 3.5 s |
| The same: the gateway's peak resident memory | 65 MiB | 145 MiB |
| 4 validators, 299 pending blocks of 500 kB: all heads are visible, polled every 2 s | 30 s | 11 s |

No synchronization failed with 100 validators. They shared the gateway's cores, so that run does not show whether 10 s hold on separate hosts.

**Failed attempt.** A fixed limit of 128. With 149 pending blocks of 500 kB and 400 kB/s to each validator, the uploads timed out together:

| Limit | Finished after 50 s | All finished | Failed synchronizations | Another app's write |
|---|---|---|---|---|
| 16 | about 80 | 98 s | 0 | 8.7 s |
| 128 | 0 | 97 s | 383 | 503 after 30 s |
| By duration | about 80 | 98 s | 0 | 9.3 s |

| Rejected by reasoning | Why |
|---|---|
| Small logs use the budget for log reads | They would wait for the reads of large logs |
| A limit that falls with `n` | The requests to one validator do not depend on `n`, and large networks would stay slow |

**Cost.** The memory above, and a second read of a small log that has pending blocks. The time still grows with the app count, by about 1.5 s for each 128 at 150 ms.

**Limit.** The blobs of an app that lost its log have no known size beforehand, so they count as small.

**Tests.** `a_start_synchronizes_128_apps_concurrently`, `small_logs_occupy_the_write_budget_only_with_their_pending_blocks`,
`slow_uploads_run_16_at_a_time_even_after_fast_small_blocks`, `fast_uploads_raise_the_limit_and_slow_ones_lower_it`. No test measures the memory of concurrent reloads.
`a_state_post_reserves_the_size_of_its_blob` expected the idle log's reservation beside the blob's, and now expects exactly the blob's.

**Open.** A further independent test showed that above a round trip of 0.44 s every synchronization takes over 4 s, so the limit for large blocks stays at 16. 300 blocks of 70 kB
took 87 s at 500 ms, as before the fix; `43a83c5` took 30 s. The duration alone does not separate a long round trip from a slow uplink. A target relative to the shortest duration was not tried:
on a slow uplink it would raise the limit too. `known_issue_pending_blocks_at_a_long_round_trip_are_finished_16_at_a_time` shows it. An app's retry finishes its block at once.
