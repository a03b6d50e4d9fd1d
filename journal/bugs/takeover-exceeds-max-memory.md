# A gateway that takes over pending windows exceeds `--max-memory`

**Status.** Fixed for apps with their logs. Open for apps without them.

**Found by** an independent test of failover.

**Symptom.** Ten apps each had 32 pending blocks of 1 MiB, the network's blob limit. A gateway with `--max-memory 300MiB` peaked at 521 and 524 MiB with the apps'
logs, and at 651 and 706 MiB without them.

**With logs.** `reserve_log` counted an unread log as at most one largest blob, but a log holds a whole window. It now counts up to one app's share of the large
budget, and the peak is 175 MiB (one run). The cost is that fewer apps with large logs synchronize at once. A log above that share is still undercounted.

**Without logs.** `retrieve_successors` retrieves and encodes a whole window outside every budget, and headers have no size that the gateway could reserve. The
writer would have to take the window over in parts, each with a reservation.

**Rejected.** Reserving a whole share for each app without a log would let a standby synchronize only two apps at a time, and none during two slow uploads.

**Tests.** `an_unread_log_reserves_more_than_the_blob_limit`, `known_issue_a_takeover_exceeds_the_write_budget`.
