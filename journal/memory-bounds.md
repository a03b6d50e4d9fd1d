# Adding up a validator's memory

The target is 1 GiB under any input. The pools of [fair-scheduler.md](fair-scheduler.md) bounded frames and responses, and nobody had
added up the rest. **The measured peak is now under 1 GiB. The sum of the bounds is not**: it is 2.6 GiB with 4 validators and 3.4 GiB with 100.
docs/operations.md has the terms, and a test compares its pools with the code. The other terms are calculated, and leave out repair's unsent deliveries.

## What was outside the pools

| Hole | Worst case, calculated | Change |
|---|---|---|
| A connection whose frame waits keeps a 64 KiB receive buffer and two TLS records. One app can open 16,384 | 1.8 GiB | 512 large buffers in a process, then reads of 4 KiB. 6,144 connections, and a setting for more |
| A handshake message may have 64 KiB | 320 MiB | 32 KiB for a handshake |
| A proposal without a fragment loads the stored one, of any app, on each of 16 threads | 1 GiB | A budget of 32 MiB. 32 such proposals added 618 MiB, and now pass a limit of 128 |
| Two repair batches, a proof and a completion decoded at once | 4 times 250 MiB | One lock, which a completion holds only while it computes |
| A proof queue took another proof until it was full | 2 times 128 MiB | Within 64 MiB each |
| Eight deliveries for each slow recipient, whatever their size | 256 MiB each | Also limited by bytes |

`uploads_floods_repair_and_invalid_encodings_at_once_stay_within_1_gib`, at a load average of 150 to 500 on 32 cores:

| | The flooded validator, MiB | The others |
|---|---|---|
| Before | 1,655 | 581 to 669 |
| The changes above, except the completion's lock | 1,105 | 512 to 638 |
| With that, and readers' large fragments in the budget of 32 MiB | 938, 946, 897 | 527 to 668 |

The changes were not measured one by one, and 100 validators were not measured.

## Why the sum stays above 1 GiB

With 4 validators, one buffer for each class and peer that must not wait for another already takes over 900 MiB, before any connection:
a fragment has 32 MiB, and decoding a blob takes 192.

| Option, not built | Reason |
|---|---|
| One budget for all large buffers | A validator's repair waits for its peers' responses, so a shared budget can deadlock across validators. Faulty peers could also hold it |
| Admission by resident memory | It does not see admitted frames that have not arrived, so it proves no bound either |
| 4,096 connections | Saves 112 MiB, but the apps' half no longer holds 3,000 apps |
| Coding in stripes from the disk, and frames streamed to the log | The real fix, and a new design of the codec's interface, the transport and the store |

## The tests that changed with the scheduler

| Test | Verdict |
|---|---|
| Proof downloads: 2 at once for 8, and a wait of 14 slow downloads for 3 | **Was weakened; partly restored.** One of the two budgets now has a time limit, so a download under 60 s waits for 3 again. A slower one now waits for up to 28. Eight at once took 512 MiB |
| The flood test waited 20 s for 4, and gave the reader 64 requests for 1 | **Was weakened; restored.** With the old workload the reader got 29 MiB (45 required), and the flood 99 (60 allowed), because eight of its lists started for each of the reader's. Charging them in advance gave 81 and 72. A cost factor of 3 for 2 then passes, and lowers a lone flood's share to under 34% |
| A replay from the start of a flood | Was removed; restored, and passes |
| Connections that join a flood late | **Was removed; restored, and passes.** At first it failed with 134 MiB (120 allowed): they kept up, so they counted as ordinary readers. Lists are now [classed by address](fair-scheduler.md#late-connections) |
| Hash lanes, and the throttle's recovery | Removed with their mechanisms |
| Unfinished large frames | Stricter in memory (128 MiB for 552) and in the wait's limit (1.5 s for an hour), with senders that reconnect. The honest frame now waits for an eviction |
| The log's buffer: 160 appends for 16 | The same exact assertion for a changed limit. The 144 MiB are in the sum |
| `slow_clients.rs` | As strict: only helpers moved |

## Every bound, and their sum

A buffer lives until its client has sent or taken it. A full pool closes the connections that hold it up,
and counts them in `certda_validator_evicted_connections_total`. A connection **lags** while it moves less
than a quarter of its buffered bytes a second.

Sizes are in MiB, for the default `max_blob_bytes` of 64 MiB.

| Pool | 4 validators | 100 validators | When it is full |
|---|---|---|---|
| Connections | 368 | 368 | Each of `limits.max_connections` holds up to 56 KiB. Past 512 receive buffers of 64 KiB, sockets are read 4 KiB at a time |
| Apps' small frames | 128 | 128 | For frames of up to 64 KiB. Connections are closed, by their owner's bytes times their own bytes times their lag. Proposals beyond two for each app and connection share 8 MiB, and wait for that |
| Apps' larger frames | 128 | 128 | Frames wait. Connections that lag by 1 s are closed, except the oldest of them, up to a quarter of the pool. One app may have 16 MiB of frames, or one larger frame |
| Anonymous requests and small responses | 48 | 48 | For responses of up to 96 KiB. As for small frames |
| Larger responses | 138 | 48 | Fragment lists become short, so only a larger fragment or metadata page waits. Otherwise as for larger frames |
| Stored fragments being loaded | 64 | 64 | Fragments above 1 MiB wait in order |
| **Pools of apps and readers** | 874 | 784 | |
| Proof downloads | 128 | 128 | Proofs above 4 MiB [wait in order](../docs/repair.md#invalid-encodings) |
| Each peer's frames and responses | 69 | 9 | Only that peer waits |

The pools of larger frames and responses hold at least four of the largest size. Each connection may also have 128 KiB of
unsent responses in the kernel. These parts are in no pool, and their sizes are calculated:

| Part | 4 validators | 100 validators | Bound |
|---|---|---|---|
| Code, index and caches | 100 | 100 | An estimate |
| The log's buffer | 192 | 162 | Fills only while the disk is slower than the uploads |
| Copies of larger frames and responses | 266 | 176 | Each exists only while it is decoded or encoded |
| Repair | 384 | 504 | Two batches. One large blob or proof is decoded or encoded at a time |
| Proofs to propose | 128 | 128 | Two queues |
| Completions | 304 | 447 | One large blob and three of 4 MiB |
| The connection to each peer | 169 | 24 | Its send queue, one response and one small proof |
| **Everything, with `f` peers that hold all they can** | 2,614 | 3,518 | |

So the bounds alone do not keep a validator under 1 GiB. Most terms grow with `max_blob_bytes`: lower it on hosts with little memory.
With 4 validators under 64 MiB posts, slow readers, 16,000 stalled connections, a wiped peer and invalid encodings at once, the
flooded validator's peak was 897 to 946 MiB, and the others' 527 to 668 MiB (three runs on one busy 32-core machine):

```sh
cargo test --release -p certda-testkit --test processes uploads_floods -- --ignored --nocapture
```
