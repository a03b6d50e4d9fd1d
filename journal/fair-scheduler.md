# One scheduler for reads, fixed memory pools, and connection shares

All runs: 4 validators on loopback. **Other work kept the 32 cores at a load average of 27 to 157**, so latencies differ more between
runs than between versions. "Old" is `8c8d821`.

## Reads

Reads passed address lanes, a throttle for late connections, a separate queue for throttled lists, and a surcharge on the other lists
([overload.md](overload.md)). Requests for one blob bypassed the throttle, so 15 addresses left a replay a sixteenth of the rate.

| Option | Outcome |
|---|---|
| Throttle single-blob reads too | Not built: they arrive at their users' rate, so readers that fell behind would never catch up |
| Fair queueing by address alone | Not built: auditors are anonymous too, and would still get a sixteenth |
| **Fair queueing by class, then owner, then connection** | Chosen. Lists and single blobs get equal shares, whatever the number of addresses |

The queue is self-clocked: a flow's tag advances by its cost, and an empty flow is kept until the clock passes its tag. So a reader with
one request at a time keeps its debt, and memory needs no hash lanes. Classes that do not use the read rate have a second queue, because
their costs would advance the shared clock and erase the readers' debts.

What failed:

- **The same cost for a flood's lists.** The flood took the whole rate, and the validator 0.42 cores against the old 0.30. Lists of a
  connection with over 64 reads in progress now cost double. That one weight is what remains of the throttle.
- **A timeout of 10 s for all excess reads**, to push back instead of refusing. With a stalled disk a head then waited behind its
  connection's reads. The long timeout applies only while the rate is the cause.
- **Judging that by the debt at a read's arrival.** On a validator short of CPU it was often zero, and a flood caused 1,800 refusals a
  second. It is now whether the rate delayed any job in the last 2 s.

Both versions ran at the same time, with 300 blocks/s of 30 KiB, and `flood --rate 3000 --connections 60` from 15 addresses. The replay
reads 3,000 blocks beside both. Two runs each; no write failed.

| `--kind` | | Old | New |
|---|---|---|---|
| `single-reads` | Replay, s | 4.4, 8.3 | 3.3, 3.9 |
| | Validator cores | 0.32, 0.51 | 0.31, 0.54 |
| | Writes' p99, ms | 3,545, 48 | 3,256, 87 |
| `reads` | Replay, s | 6.2, 8.9 | 5.6, 6.0 |
| | Validator cores | 0.34, 0.29 | 0.37, 0.32 |
| | Refusals a second | 320, 336 | 0, 0 |
| | Writes' p99, ms | 19, 36 | 14, 33 |

In the quietest period, before the three changes above, a replay beside `single-reads` took 10.0 s and 3.0 s, and the writes' p99 was
14 and 15 ms. With 1,500 honest reads a second, the p99 of reads was 3.6 and 3.4 ms, and of writes 5.8 and 5.4 ms. The final code at a
load average of 117 gave 337 and 590 ms for reads, at the same CPU time. T9 and T13 were not measured again on separate machines.

A flood of lists that keeps within 64 reads a connection shares the lists' class with a replay by address, as before.

### Late connections

Four connections that joined a flood of 56 got the rate that the excess class left, so they never had 64 reads in progress. The flood
took 134 MiB in 10 s, where the test allows 120.

| Option | Outcome |
|---|---|
| A surcharge on all other lists beside a flood, as in `8c8d821` | Not built: a replay would lose its half of the rate |
| A higher cost factor for excess lists | Not built: by calculation the late connections alone take 88 MiB, and the tests require 15% (36 MiB) for the others |
| **While the rate binds, all anonymous lists from the address of a flood of lists are excess** | Chosen. An honest replay at that address shares the flood's part until the flood ends |

Only lists that are past their own connection's limit mark an address, so a replay cannot keep the mark alive. Late connections from
new addresses cannot be told from replays, and share the lists' class with them.

## Memory

64 apps that posted 64 MiB each took a validator to 1.2 to 1.7 GB. There were four causes.

| Cause | Change |
|---|---|
| Each app had one frame outside the shared budget, so that unfinished frames could not block it | All frames are in pools. A full pool closes connections that lag, as for [responses](slow-clients.md), and the scheduler orders the waiters |
| The log refused appends past 16 MiB, after the upload. Validators received 15 to 65 times the certified bytes | The log's buffer is larger than the pool of frames |
| A read loaded a fragment of any size before it had memory for it | Above 1 MiB, the index gives the size first |
| Growing payload buffers, and glibc's rising thresholds, left freed memory in its heaps | An admitted frame is allocated once, and the thresholds are fixed at 4 MiB. Measured only together |

| 64 posts of 64 MiB, one run each | Certified | Peak memory of the 4 validators, MiB |
|---|---|---|
| Old, 30 s timeout | 4 | 1,207 to 1,483 |
| The first three changes | 64, in 30 s | 676 to 891 |
| All four | 64, in 18 s | 542 to 684 |
| Old, 90 s timeout, beside 64 slow readers | 64, in 48 s | 1,301 to 1,629 |
| All four, likewise | 64, in 16 s | 592 to 888 |

Open at that time ([memory-bounds.md](memory-bounds.md) continues):

- The pools, their copies, 16,384 connections of about 17 KiB and repair's decoding add up to more than 1 GiB if all are full at once.
- Each peer keeps budgets of its own, so that faulty peers cannot slow a refill. With 100 validators, 33 can hold 290 MiB.
- Two proofs of 64 MiB are downloaded at a time instead of eight, so peers that send theirs slowly delay another for longer.
- While the pool of frames is full, an honest upload that moves less than a quarter of its frame a second may be closed.

## Connections

Authenticated connections were never evicted, so enough apps locked out everyone else. Fixed limits for each class would refuse apps while
the readers' part is idle. So classes borrow, and at the limit the one furthest above its share loses a connection. Taking it from the owner
with the most also replaces the limit of 8 protected connections for each app and peer. Only the loss of an app's or peer's last connection
fails `/health`, because anyone can cause the other evictions.

## Parameters of the implementation

| Cause | What the validator does | What the sender sees |
|---|---|---|
| Readers are over `limits.read_*` | Gives equal shares of the rate to heads, other metadata, single blobs, lists of blobs and excess reads. Each share is divided equally among apps and source addresses (IPv6: a /64), and then among their connections. What one leaves goes to the others. Lists are about 32 KiB | Slower reads; `overloaded` after 2 s in a queue |
| A connection has more than 64 fragment reads in progress | Serves them as excess reads, and charges lists three times their size. An anonymous connection is not read while it has about 250 requests in progress | Its sends block; `overloaded` after 2 s, or 30 s if it is anonymous and readers are over their rate |
