# A backlog on a distant, busy link does not drain

Found by an independent test of the writer's admission. `43a83c5` is worse.

**Symptom.** An app posted 512 KiB a second over links that this filled to 60%, at a round trip of 1 s. After one outage of 10 s, its latency grew from 3.6 s to 45 s at block 140.
At 0.5 s it stayed at 10 to 20 s. At 0.15 s, or in two calls, the app caught up.

**Likely cause,** from the code. A backlog's own transfers raise the latency above the target, which stops new uploads and lowers the concurrency limit.
Blocks then go in batches, and the link is idle during each batch's round trips.

**No fix was attempted.** Each of the last changes to this admission [caused a regression](saturated-uplink-stalls-writes.md) on another kind of link, and this one loses nothing.

**Test.** `known_issue_a_backlog_on_a_distant_and_busy_link_does_not_drain`.

**Later.** The [congestion window](../writer-window.md#one-congestion-window-for-each-client) replaced these rules and ended what was open here. The tests lost their prefix.
