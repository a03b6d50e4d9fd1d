# Reads that follow the rate of the link

## Problem

Behind 10 to 100 Mbit/s, reads and replays failed or downloaded twice what they needed, concurrent ranges got as little as 2% of the link, and an availability audit reported every blob as lost.
Fixed timeouts and read-aheads took the reader's own queue for slow validators, and added traffic. The target is 80% of the link, with at most 1.2 times the bytes.

## Design

The transport counts each connection's bytes as they arrive. Without that, a large response looks like silence until its end.

| Rule | Why |
|---|---|
| While more than `f` validators are awaited, only silence is late | One of them is correct. The latency and the rate up to then are therefore no liar's choice |
| The rest are late below a sixth of the median response's rate, and always after 8 times that latency, or 2 s | TCP shares a link unevenly. Liars could raise a median without bound, one answer after another |
| While the fetch keeps half of its measured rate, starved connections are awaited, and a miss adds no spare request | A further request on a full link gains nothing |
| If the rest lose a quarter of the rate for long, those below half of the median rate are late | The link is not their limit |
| If the rest together would miss the deadline, every request is late after 2 s | [Slow validators failed reads](bugs/slow-validators-time-out-a-large-read.md) that the others could serve |
| All replays of a reader may request what arrived in the last second | It starts at one block, doubles with each round trip, and needs no estimate of the round trip |
| A fetch that other fetches did not delay counts four times | [Distant validators](bugs/read-ahead-with-late-answers.md) left the link idle |
| Each replay learns its own block size from one block | One app's small blocks made another request hundreds of large ones |
| A batch of a replay or of repair goes on past the timeout while fragments arrive, up to a limit | 64 MiB take 57 s at 10 Mbit/s, and the default timeout is 30 s. Single reads did so too when the tables below were measured. That was reverted, since the manual promises that the timeout bounds each call |
| A range reserves its read-ahead batch by batch | Its memory follows the link too, so ranges need not preempt each other |

## Results

Real TCP with BBR, through a router with a buffer of 100 ms. Blocks of 512 KiB, and a large read of 64 MiB. Each cell has the share of the link, and the bytes on the link over the payload, of which 1.05 are TCP and TLS.
Three runs each, in turn. The disks of the first four rows take 150 ms for a sync.

| Validators | Link | Transfer | Before | After |
|---|---|---|---|---|
| 16 | 10 Mbit/s | Large read | Fails | 94 to 95%, 1.05 |
| 16 | 10 Mbit/s | Replay | 46 to 52%, 1.91 to 2.17 | 92 to 94%, 1.06 to 1.08 |
| 16 | 10 Mbit/s | Export | 29 to 60%, 1.66 to 3.43 | 91 to 94%, 1.06 to 1.10 |
| 16 | 10 Mbit/s | 8 ranges | 3 get 429 | 92%, 1.08 to 1.09 |
| 16 | 100 Mbit/s | Large read | 40 to 42%, 2.37 to 2.46 | 82 to 86%, 1.05 |
| 16 | 100 Mbit/s | Replay | 47 to 50%, 2.01 to 2.13 | 94 to 95%, 1.05 to 1.06 |
| 16 | 100 Mbit/s | 8 ranges | 3 get 429 | 91 to 92%, 1.07 to 1.08 |
| 100 | 10 Mbit/s | Large read | Not run | 94%, 1.05 |
| 100 | 10 Mbit/s | Replay | Not run | **77 to 78%**, 1.17 to 1.19 |
| 100 | 10 Mbit/s | 8 ranges | Not run | **78 to 80%, 1.19 to 1.23** |

Single runs at 10 Mbit/s, with syncs of 150 ms unless there are 100 validators:

| Transfer | Before | After |
|---|---|---|
| Availability audit, 16 validators | Every blob reported as lost | All 16 holders; 95%, 1.05 |
| Availability audit, 100 validators | Not run | All 100 holders; 57%, 1.73 |
| An event stream beside 8 ranges | No gap; 3 ranges get 429 | No gap; the ranges get 80% |
| 4,800 blocks of 1 KiB, a replay and 8 ranges | Not run | 3.7 and 3.4 times the payload. Paths, headers and certificates make about 2.8 necessary |

In the simulation, where 4 validators and the client share one link of 10 Mbit/s, and a commit takes up to 300 ms:

| Transfer | Time |
|---|---|
| A takeover of a block of 2 MiB that `k` validators hold, and the next post | 17 s |
| A completion of that block | 8 s |
| Reading an invalid encoding of 1 MiB, and certifying it | 7 to 10 s. One call does not suffice, since the simulation's clients have a timeout of 6 s |
| The same with 4 MiB | 29 to 39 s. A read just after the certificate takes 6.7 s, and so needs a longer timeout too |

A read of 4 MiB from 16 validators beside 5 silent or trickling liars, in virtual time, took 3.9 to 4.2 s on average at 10 Mbit/s. With the byte counts turned off, which restores the fixed delay, it took 5.2 to 5.6 s. At 50 and 500 Mbit/s the two are equal.

On loopback, `scripts/bench-streams replay --validators 16 --seconds 6` on five cores gave the same rate for blocks of 512 KiB: the medians of nine runs were from 1% lower to 6% higher.
For 3,600 blocks of 1 KiB, which take 0.2 s, they were 3 to 11% lower. The growth from one blob is the likely cause.

## What failed

- **Judging each connection by its own silence** met the target with 16 validators. With 100, the large read got 53% and downloaded 1.88 times. Half of its 34 connections received one packet in 10 s, and the rest filled the link.
  Awaiting them while the total rate holds gave 84% and 1.20. Awaiting those without a first byte too, on a crowded link only, gave 94% and 1.05.
- **A first batch of 512 KiB**, to spare small blobs those round trips, made the simulated replay at 1.6 Mbit/s fail, and was removed. The first table was measured with it, which changes nothing for blocks of that size.
- **The same mistake in the audit** counted 57 to 76 of 100 holders.
- **The first scripted link left a slow liar's share unused**, which is a limit at the validators and not at the reader. There the new rules were slower beside liars: 6.5 to 6.7 s on average instead of 6.3, and at worst 13.2 s instead of 9.4.

## What stands in the way

With 100 connections on 10 Mbit/s, each gets about one packet a round trip. Some wait for retransmission timeouts, and a validator resets a connection that acknowledges nothing for 8 s.
Replays are therefore just short of the target, and the audit well short. Asking fewer validators at a time should help, and was not built.
