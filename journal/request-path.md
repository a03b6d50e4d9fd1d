# A validator's CPU for a block

## Problem

A block cost a validator about 350 us with AVX-512 IFMA, and only because a local network waited 32 ms for each commit. That wait was most of a
write's latency, and an operator had to choose it. A prototype that does only the necessary work takes 170 us.

## Method

Figures are us for a block on one validator, on a virtual Zen 5 with IFMA and the data in memory. 25 validators share 8 cores with the writer, and 300 apps post 136 KiB
a second each. That is the fragment size and the density of 100 validators on 32 cores, so every wake-up starts with cold caches.

**The machine's load average was 50 to 500 throughout**, and one binary varied by 25% between runs. So variants ran *in one network at the same time*, on every second
or fifth validator, and each process's CPU clock was read over 9 s. Such pairs repeat within about 2%. Compare only within a row.

## Result

Three runs each, in turn, with the lanes' and the writer's changes of the same period:

| | Block | p50, ms | p99, ms |
|---|---|---|---|
| Before, with an interval of 32 ms | 315, 335, 309 | 71, 72, 70 | 101, 97, 92 |
| After | 264, 258, 279 | 36, 37, 36 | 61, 63, 52 |

Without IFMA a block takes 386 us, paired with 304. The goal of 220 us is missed: the largest items left are the store's background work and the sockets.

## What each change gains by itself

| Change | Before | After | Notes |
|---|---|---|---|
| No futures, and adaptive batches in place of 32 ms | 357, 358 | 390, 378 | Separate runs. p50 fell from 65 and 70 ms to 36 and 39. The shorter interval alone costs 39 (below), so the rest gained about 15 |
| Shards, heartbeats without timers, one wake-up less for a batch | 331 | 329 | Within the noise here. The shards are for many cores |
| Prefetch of a connection's state | 295, 293 | 290, 283 | |
| mimalloc without huge pages | 295, 293 | 281, 275 | 54 MiB resident against 63. With the prefetch, over 70 s: 326 to 309, and 71 MiB to 86 |
| Fragments by reference until the write | | | Not timed by itself. It saves one copy, or two if the frame spans TLS records, and takes the checksum out of the locks |

In the same period, [the lanes](bls-lanes.md) took the app's signature from 42 us to 13, and a certificate from 21 to 15. With them, the first row's result became 299 and 292 against 353 and 348.

**Wrong guess:** that futures, channels and tasks were worth 100 us. The profile is flat because it consists of cache and TLB misses, which cost 0.3 to 0.5 us each under nested
paging. A request touches about 20 objects of its connection, whether or not it has a future. With warm caches, at 8,000 blocks of 4 KiB a second on 64 connections, a block takes 166 us.

### The interval between batches

| Interval, ms | 0 | 8 | **16** | 22 | 32 |
|---|---|---|---|---|---|
| Block | 550 | 377 | **319** | 304 | 280 |

One run. A write waits for two batches, so its p50 is about 1.7 intervals plus 6 ms: 33 to 40 ms at 16, and 65 at 32. 16 ms is the longest interval at which a write that needs the
third round trip still fits in about 60 ms.

A validator with cores of its own should not wait at all, so the interval needs a sign that CPU is scarce:

| Sign | Verdict |
|---|---|
| The thread's run-queue delay | Rejected by calculation. With batches, the machine is a quarter busy, and the delay is that of waking an idle virtual core |
| The request rate alone | It is the same on a shared machine and a dedicated one |
| **The utilization of the CPUs that the process may use** | Chosen. `/proc/stat` is read twice a second. Its flaw: unrelated load on those CPUs also turns the wait on, and a CPU quota does not |

The wait first began at a utilization of 12%, which gave the least CPU time on one machine. That was wrong: on separate machines a validator keeps a quarter to 40% of its two cores busy,
so it waited 16 ms in each of three rounds, and the median write took 66 ms instead of 26 to 28 ([the runs](where-the-time-goes.md)). On one idle machine without IFMA, with 100 validators and 300 apps, three runs each in turn:

| Utilization over which the wait rises | 12 to 22% | 30 to 50% | 45 to 65% | **60 to 80%** |
|---|---|---|---|---|
| `post_block`, 14 s: p50, ms | 47, 43, 43 | 43, 42, 37 | 31, 36, 33 | 40, 38, 39 |
| p99, ms | 1,035, 77, 74 | 85, 76, 74 | 73, 84, 91 | 79, 72, 72 |
| Validator, us a block | 620, 442, 439 | 453, 445, 413 | 500, 506, 500 | 603, 591, 586 |
| Two calls, 10 s: p50, ms | 54, 54, 53 | 54, 54, 56 | 54, 53, 53 | 43, 42, 46 |
| p99, ms | 273, 256, 209 | 296, 271, 260 | 210, 235, 194 | 192, 199, 262 |
| Validator, us a block | 631, 620, 609 | 620, 622, 665 | 638, 608, 597 | 634, 635, 644 |

The very first run probably met the machine's untouched memory. The p99 does not depend on the range here, and is far better with a high one on separate machines, so the range is 60 to 80%.
**The price is a third more CPU time at a load that leaves the CPUs idle anyway,** so the CPU time of a block at nominal load no longer shows what a block costs near the capacity.
A rule that waits only if other processes use most of the CPUs would give the best figure in both setups. It was not built, since it would recognize the benchmark and help no real validator.

Apps that wait for each answer must not be slowed, since waiting collects nothing from them. So the interval applies only with more active apps than a full batch has answers.

## Tried, and not adopted

| Attempt | Before | After | Why not |
|---|---|---|---|
| mimalloc with huge pages | 295, 293 | 269, 262 | 93 to 110 MiB resident after 12 s. With all processes on it, one run was no faster than glibc |
| jemalloc, preloaded | 299, 292 | 285, 283 | mimalloc 3 gains more. Debian's mimalloc 2.0 gained only 4 to 7 |
| glibc with huge pages | 320, 298 | 308, 293 | Needs a variable in the environment |
| Fat LTO with one code generation unit | 354 | 341 | A release build took 7 minutes |
| The commit on the runtime's thread | 295, 293 | 288, 284 | A stalled disk would stop reads, heartbeats and `/health` |

Not built:

- **A TLS record layer of our own**, which would decrypt in the read buffer. rustls copies a fragment twice, and its buffers cost about 12 us by the profile. It would have to handle key updates itself.
  After rustls, a fragment is copied once out of its records, and then into the aligned write buffer.
- **One owner that decides a whole batch.** The requests of a wake-up already run one after another, and Ed25519 no longer needs a batch to use the lanes.

## Many cores

`examples/measure_validator.rs` of `certda-validator` offers one validator blocks that are signed in advance. On 8 workers, one lock for all apps was held for about 17 us a block, and waiting for it took
9 more. So the states are now in 16 shards, and the wait fell to about 2 us. Both figures are estimates from profiles. The store's maintenance takes about 35 us a block on one thread,
which by calculation is the next limit, near 25,000 blocks a second. With a load average over 200, 8 workers reached only 11,000 a second with and without the shards, and the store's
backlog limit refused the rest. That run must be repeated on an idle machine.

## The remaining profile

One run with 100 validators and all changes took 271 us, with a load average of 250 and so a backlog.
Before the prefetch and mimalloc, with a load average of 100:

| | us |
|---|---|
| Store in the background: preallocation 15, folding 14, sweeps 6, checkpoints 5, scrubbing 3, other | 55 |
| Sockets: two sends 34, which include waking the writer; three receives 9 | 43 |
| Allocator | 35 |
| Vote | 33 |
| Connections: TLS 18, decoding, admission, polling | 36 |
| Decisions, records, the certificate queue | 26 |
| Wake-ups and `epoll` | 15 |
| Certificate | 16 |
| App's signature | 15 |
| Commit thread | 15 |
| Periodic scans, and the append of certificates | 13 |
| Fragment's hash | 6 |
| Other | 24 |
| **Total** | **332** |

## Earlier: AVX2 lanes and key tables

The figures of this section are in us for a block on one validator, from a shared Intel Xeon (model 207) with a load average of 40 to 300. They come from
`scripts/bench-local` with 7 validators on 8 cores, 300 apps, 45 KiB blocks, a commit interval of 32 ms and the data in memory, for 10 to 12 s. That gives each
validator its nominal load. "Without IFMA" is `CERTDA_DISABLE_IFMA=1`. The same binary varied by 25% from minute to minute, so pairs ran at the same
time on separate cores where that is stated. **Nothing was measured on an EPYC.**

**Wrong guess:** that futures, copies, locks and wake-ups were the largest causes. Without IFMA, signatures were 391 of 630 us. No single cause among
the rest, outside the kernel, exceeded 5 us.

### What each change gains

| Change | One operation, minimum | Block, before | Block, after |
|---|---|---|---|
| AVX2 lanes | Vote 177 to 124; subgroup check 54 to 36 | 642, 747, 798, 735 | 570, 703, 651, 654 |
| The 81 sums of a subgroup check share vectors | Not timed; 7 by calculation | | |
| Key tables, with IFMA, simultaneous pairs | Ed25519 44 to 26 | 468, 484 | 462, 461 |
| All three, without IFMA, simultaneous pairs | | 810, 786, 769 | 710, 676, 671 |

The last row's later build also had some unrelated commits. In the profiles of the third row, Ed25519 fell from 73 and 78 us to 42 and 44, and unclassified
code, which includes the prefetches, rose by 5.

#### AVX2 lanes

An element has fourteen limbs of 29 bits, and a vector holds four elements. A product takes 38 ns an element against blst's 42, so most of the gain
is elsewhere: additions need no reduction, and two products share one. Fewer than three inputs go to blst. The curve code in `vector/` is compiled once
for each field, which left the IFMA arithmetic as it was reviewed, apart from two extracted mask functions.

- Plain intrinsics took 45 ns, so a product is two lines of assembly.
- Thirteen limbs of 30 bits overflow a column. Square roots are only 10% faster, so decompression stays in blst, as do weighted sums and pairings.
- 2,124,840 signatures under 250,000 keys equal blst's.
- With the key marked as undefined, Valgrind's memcheck reports no branch or address in the lanes for 1, 3, 4 and 10 messages, and does report a
  deliberate branch. Its two reports are in blst: the check that the key is below the group order, and the self-check of the inversion.
- The test of the stack ignored words below 2^47, and so every limb. It now fails if only 32 KiB are zeroed.
- **The timing test failed on its control, and must be repeated on an idle machine.** For 8 messages Welch's t was 1.8, but the deliberate leak gave only 2.0,
  so the noise would have hidden a leak. One message, which blst signs, gave 2.4 and 7.8.
- **This backend has had no independent review**, unlike the [IFMA one](lanes-review.md).

#### Key tables

These tables have since [moved into the lanes](bls-lanes.md#ed25519-in-the-lanes).

An app's table has 128 multiples of its key, so a check takes 96 additions and 12 doublings. It computes the same cofactorless equation as aws-lc, and
tests compare the two on components of small order, unreduced scalars and second encodings. Tables are never evicted: apps after the first 2,048 use aws-lc.

### What failed

| Attempt | Result |
|---|---|
| Key tables with the selected points copied first, in place of prefetches | Ed25519 fell by 31 us and copies rose by 10 to 23. Totals: 469 against 468, and 651 against 650 |
| Four multiples of a key in dalek's precomputed multiscalar multiplication | 51 us against 45. Short scalars do not make it faster |
| mimalloc, preloaded | Allocation and copies were 1.20 times the Ed25519 check, against 1.23. Both runs were overloaded, so this is weak evidence |

## On an idle machine, with the early wait

`9365af3`, which still waited from a utilization of 12%, ran in turn with `3396b40` on an idle EPYC without IFMA, with 100 validators. It shows what a block costs in full batches.

| | `3396b40` | `9365af3` |
|---|---|---|
| `post_block`, 300 apps, 20 s: p99, ms | Timeout, 380, 313 | 64, 53, 60 |
| Validator and a hundredth of the writer, us | 1,717, 1,049, 1,002 | 543, 523, 523 |
| Two calls, 15 s: p99, ms | Timeout in all | 150, 90, 187 |
| Validator and a hundredth of the writer, us | 1,611, 1,657, 1,410 | 769, 695, 739 |
| `post_block`, 450 apps, 10 s: failed, of 4,500 | 715, 482, 484 | 0, 0, 0 |
| p50 and p99, ms | Over 4,000, and the timeout | 50 and 540, 46 and 411, 48 and 445 |

## Before the redesign

`7d32ace` ran in turn with `3396b40` on one machine, with 100 validators, 300 apps and a fixed commit interval of 32 ms.

### Without AVX-512 IFMA

The CPU is an AMD EPYC. Other tenants of its host delayed the first run of each commit, and the second of `3396b40`.

| | `3396b40` | `7d32ace` | Target |
|---|---|---|---|
| **`post_block`, 60 s:** failed, of 18,000 | 9,551, 6,364, 2,433 | 0, 0, 0 | 0 |
| p50, ms | Timeout, 7,516, 272 | 82, 80, 80 | |
| p99, ms | Timeout in all | 111, 100, 102 | 60: missed |
| Validator CPU, us a block | 2,170, 1,596, 1,125 | 615, 581, 592 | |
| Writer CPU, ms a block | 32.4, 24.9, 21.8 | 17.0, 16.1, 16.3 | |
| **Two calls, 20 s:** failed, of 6,000 | 1,447, 1,195, 1,284 | 182, 0, 0 | 0: missed once |
| p50, ms | 5,386, 4,641, 4,764 | 3,109, 136, 128 | |
| p99, ms | Timeout in all | Timeout, 224, 230 | 250: missed once |
| Validator CPU, us a block | 1,500, 1,388, 1,410 | 1,144, 806, 789 | |
| Writer CPU, ms a block | 26.3, 24.7, 25.0 | 23.8, 20.9, 20.8 | |

Two calls leave this machine almost no spare capacity, and a backlog that starts there does not drain.

### With AVX-512 IFMA

The CPU is an Intel Xeon. Other work may have shared it during the first `post_block` run of each commit.

| | `3396b40` | `7d32ace` | Target |
|---|---|---|---|
| **`post_block`, 60 s:** failed, of 18,000 | 4,823, 427, 239 | 0, 0, 0 | 0 |
| p50, ms | 6,246, 136, 102 | 74, 68, 68 | |
| p99, ms | Timeout in all | 375, 75, 77 | 60: missed |
| Validator CPU, us a block | 1,116, 814, 740 | 481, 379, 387 | |
| Writer CPU, ms a block | 21.6, 18.2, 16.7 | 14.0, 11.7, 11.8 | |
| **Two calls, 20 s:** failed, of 6,000 | 0, 0, 0 | 0, 0, 0 | 0 |
| p50, ms | 97, 91, 93 | 88, 87, 86 | |
| p99, ms | 116, 109, 110 | 110, 104, 104 | 120 |
| Validator CPU, us a block | 587, 506, 536 | 474, 445, 439 | |
| Writer CPU, ms a block | 18.1, 16.9, 17.4 | 14.8, 14.3, 14.3 | |

## The synchronous path in release 0.3.0

Admission, the check of the fragment and the voting rule are one synchronous call from the connection's task. Only a request that must wait,
for its quota, its predecessor or a disk read, gets a future, which runs the same functions. Its answer then joins the next batch.
