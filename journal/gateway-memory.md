# One memory total for the gateway

**Problem.** The budgets counted requests in progress, and allowed about 8 GiB by default. Five things were outside them,
and four of those grew with the number of apps: each writer's blob cache, its background uploads, its window of states without
a quorum, the blocks that it loads from its log after a crash, and the send queues.

**Choice.** A body's reservation is attached to its `Bytes`. Every encoding holds those bytes, so the reservation ends exactly
when the cache, the window and the uploads have all dropped the blob. [The write budget](gateway-write-budget.md) had rejected this
because a send queue would hold the reservation. That was a wrong guess: a frame is a copy. The queues have their own limit, which is
a term of the total.

Three things follow from it:

- A pending state holds memory that its own retry may need, and the writer works only during a call. So the gateway
  synchronizes after a failed state write.
- A cached blob would delay other writes for 3 s, so caches are evicted after 0.2 s while the budget is half full.
- Blobs that the writer loads itself (the log, a retrieval for a state post) have no body. They are reserved beforehand, until the
  write or the next synchronization succeeds.

| Rejected without a run | Reason |
|---|---|
| A limit that the writers of a process share | The cache and the uploads can be dropped at a limit, but a signed header's blob cannot |
| Drop a suspended window's blobs, and reload them from the log | The reload needs the same accounting |
| A limit on the sum of the send queues | Would save up to 1.6 GiB of the total at 100 validators, but paused validators could then fill it for the others |

**Order.** Bodies of later sequences could fill a share while the earlier one waited for it, and then failed as a gap. A state write now
reserves only after its predecessor has. The cost is that a real gap is reported after 4 s, not 2 s.

**Lookups.** A lookup of a pending state lasts 30 s. Releasing its reservation meanwhile would leave its memory unbounded, and concurrent
head reads cannot share one answer, since each must be current. So an app has half of the lookups, and one state or head a quarter.
Two apps that each have two stalled states can still occupy all of them.

## Measurements

Development builds, with the validators' data in memory, on a 32-core machine at a load average of 250 to 450 from other jobs.
The times are only comparable with each other.

4 validators and default options. 64 apps each post one 64 MiB blob at once while another posts 1 kB every 100 ms, and then 24 of
the blobs are read at once. Three alternating runs; every write was certified.

| | Before | After |
|---|---|---|
| Peak memory, MiB | 1,892, 2,311, 2,534 | 780, 538, 455 |
| Time of the writes, s | 34, 20, 17 | 48, 45, 30 |
| Reads refused with 429 | 0, 0, 0 | 4, 1, 0 |

That is the cost: two large bodies are in flight instead of four, and five large reads instead of sixteen. The peak is far below the
total, because this workload leaves the small budget, the connections and the queues idle.

With `--max-memory 1GiB`, 7 validators, 40 apps, 2,000 connections stalled in 60 kB of headers, and 280 clients that write and read up to
16 MiB while five validators pause for 15 s, the peak was 732 MiB (one run).

The first version of the regression test passed on the old code too, since the old budget let only three apps reach their
windows. Restarting during an outage with 28 large logs takes the old code to 478 MiB, against the test's total of 300 MiB.

## Parameters of the implementation

| Resource | Limit | Beyond it |
|---|---|---|
| Bodies of up to 1 MiB in flight | Three quarters of `--max-buffered`. With several apps, each may use a quarter of that, and a quarter is kept for the first MiB of each. Blob posts leave a quarter of either to states and blocks | Waits up to 3 × `--timeout`, then 429 |
| Larger bodies in flight | The other quarter, and at least one largest body. With several apps, each may use half | The same |
| Blobs that a takeover or a state post retrieves, because too few validators hold them | The app's part of those budgets. While they are full, one blob of all apps uses the read budget | They are retrieved in turn |
| Writes that wait for an earlier sequence | All but 512 of `--max-connections`, and 256 for each app. Half of the connections once others wait | 429 for the highest sequence of an app. Those that have waited longest keep theirs |
| Writes that wait for memory, with several apps | 256 for each app, and 256 blob posts | 429 at once |
| Chunked bodies above 1 MiB that wait for memory | Each holds 1 MiB of the small bodies' budget, and together at most half | 429 at once |
| Event streams and reads with `wait` | Three quarters of `--max-connections`, and a quarter for those reads. A stream counts once for each 20 named apps | 429 at once |
| An app's writes | The quota in its grant, after a burst of 6 s of bytes or 3 s of requests ([overload](../docs/sdk.md#overload)) | Waits up to half of `--timeout`, then 429 |
| Blob reads in flight | A second budget of `--max-buffered`. Blobs above 1 MiB may use three quarters, or one largest blob | Waits up to 5 s, then 429. Client addresses take turns |
| Downloads that last over 2 s | Keep their memory until another read waits for it. A range of blocks takes 2 MiB or one larger block, and reads up to 40 MiB ahead in memory that is free | Pause, and continue from a new read. A proof's download is closed |
| Recently read blobs | Half of `--max-buffered` | The oldest are dropped |
| Blob reads that found too few fragments at first | Half of the large blobs' part, and more until another read waits for it | 429 |
| Lookups and Alt-DA certificate checks in flight | One for each MiB of `--max-buffered`. One app may use half of them, and one state or head a quarter. Those that last over 1 s share half | Waits up to 5 s, then 429 |
| Connections | `--max-connections`, lowered with a warning if the descriptor limit leaves too few for the validators | Replace an idle one that got 429, or has had no successful write for 1 s. If there is none, replace a download. Otherwise wait in the listen backlog |
| Request headers | 256 fields and 64 KiB, within `--client-timeout`, which also ends idle connections | 431; closed |
| Requests whose URL and headers exceed 8 KiB | 64 reads and 64 writes, each closing its connection | 429 at once |
| Transfer of a body or response | May fall `--client-timeout` behind a rate of 64 KiB/s | 408; closed. That also ends the event stream of a slow follower |

A read reserves 256 KiB, and the blob's size from its first fragment until it is sent. Writes get their memory in sequence order.

`--max-buffered` must be at least the blob limit. A state post that may have to retrieve its blob counts as that blob, or as
a largest one if this process has not posted it among the app's last 256. A read whose blob does not fit drops its fragments, waits for the whole size,
and starts again.

### Memory

The gateway derives `--max-buffered` from `--max-memory`, and prints both at its start. The total is the sum of:

| Part | Size |
|---|---|
| Base | 128 MiB |
| HTTP connections | 96 KiB for each of `--max-connections` |
| Send queues | For each validator, 16 MiB or four fragments of a largest blob, and 256 KiB for the connection of the reads |
| Writes and blob reads | Four times their budgets, for the encoding or the re-encoding that verifies a read |
| Lookups | 256 KiB each |
| Recently read blobs | Half of `--max-buffered` |

Without `--max-memory` and `--max-connections`, the gateway adds 96 KiB to the total for each connection beyond 4,096, up to 20,480 connections, the descriptor limit, and half of a container's limit.
With the defaults, `--max-buffered` is 329 MiB for 4 validators and 187 MiB for 100. A total that cannot hold one largest blob in each
budget is refused, and the message names the minimum. If that minimum is above 4 GiB, it is the default. The kernel's socket
buffers and page cache are outside the total.

A body occupies the write budget for as long as the writer holds it:

- until the remaining validators have their fragments, at most 1 s after the quorum;
- for a blob, until its state is posted, at most 3 s, or 0.25 s while the budget is half full;
- for a state without a quorum, until the gateway has finished it. A blocked sequence [frees it](bugs/blocked-apps-keep-write-memory.md) when others need it.

After a start, the pending blocks in each app's write-ahead log count, up to one app's share, until the app is synchronized.
