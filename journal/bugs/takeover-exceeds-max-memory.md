# A gateway that took over pending windows exceeded `--max-memory`

**Found by** an independent test of failover.

**Symptom.** Ten apps each had 32 pending blocks of 1 MiB, the network's blob limit. A gateway with `--max-memory 300MiB` peaked at 521 and 524 MiB with the apps'
logs, and at 651 and 706 MiB without them.

**With logs.** `reserve_log` counted an unread log as at most one largest blob, but a log holds a whole window. Its [pending blocks](large-log-waits-for-large-uploads.md) now count up to one app's
share, and the peak is 175 MiB (one run). The cost is that fewer apps with large logs synchronize at once. A log above that share is still undercounted.

**Without logs.** `retrieve_successors` retrieved and encoded a whole window outside every budget, since a header has no size. Now the gateway gives each writer a
`TakeoverBudget`. The next block reserves the size that its first fragment shows, and waits for it. Its successors reserve that size in order, without a wait, and those that
get none are taken over after the others are certified. Posts that wait for a takeover can fill the write budget, so one block of all apps may use the read budget instead.

| Ten such apps without logs, three alternating runs | Peak | Until all states are certified |
|---|---|---|
| Before, release build | 649, 755 and 408 MiB | 1.5 to 2.0 s |
| After, test build | 77, 85 and 78 MiB | 5.3 to 6.3 s |

**Cost.** A takeover in a gateway takes one more retrieval's latency, and a window above the app's share takes several rounds. If the app with the block in the read budget is
blocked, it keeps that memory until its blocks are unloaded.

**The same mistake.** A log omits the certified blobs of state posts, which were also retrieved outside the budgets. They use that budget too, and a header whose blob gets no memory is sent without fragments.

**Rejected.** Reserving a whole share for each app without a log would let a standby synchronize only two apps at a time, and none during two slow uploads.

**Tests.** `an_unread_log_reserves_more_than_the_blob_limit`, `the_retrieved_blobs_of_logged_state_posts_occupy_the_write_budget`,
`a_takeover_keeps_to_the_write_budget`, `a_takeover_ends_while_a_body_fills_the_write_budget`.
