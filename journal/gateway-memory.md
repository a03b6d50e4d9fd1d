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
| Bodies of up to 1 MiB in flight | Three quarters of `--max-buffered`, in units of 64 KiB. With several apps, each may use a quarter of that | Waits unread, in arrival order, for up to 3 × `--timeout`; then 429 |
| Larger bodies in flight | The other quarter, or two largest bodies if `--max-buffered` holds them. With several apps, each may use half of that. Every budget and share holds at least one largest body | The same. A small body never waits for a large one |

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

With the defaults, `--max-buffered` is 352 MiB for 4 validators and 200 MiB for 100. A total that cannot hold one largest blob in each
budget is refused, and the message names the minimum. If that minimum is above 4 GiB, it is the default. The kernel's socket
buffers and page cache are outside the total.

A body occupies the write budget for as long as the writer holds it:

- until the remaining validators have their fragments, at most 1 s after the quorum;
- for a blob, until its state is posted, at most 3 s, or 0.25 s while the budget is half full;
- for a state without a quorum, until the gateway has finished it. A blocked sequence [frees it](bugs/blocked-apps-keep-write-memory.md) when others need it.

After a start, the pending blocks in each app's write-ahead log count, up to one app's share, until the app is synchronized.
