# The last tuning before release 0.3.0

## Problem

Without IFMA, 450 apps on one machine had a p99 of 410 to 540 ms, against a target of 200. After validators with host names were killed, a writer's CPU time doubled.
After an overload on separate machines, a third of the apps still failed 18 s later. The protocol and the formats were frozen.

## Method

Unless stated otherwise, runs are of `scripts/bench-local` with 100 validators and blocks of 512 KiB, on a virtual EPYC of 32 cores without IFMA, with the data in memory and a timeout of 10 s.
**Nothing here was measured on an idle machine with IFMA.** "Waiting" is the time for which other tenants of the host kept the cores waiting.

**The first use of a virtual machine's memory is slow enough to cause a backlog.** A run of 75 s with 450 apps had a p99 near 55 ms until second 28, about where it passed the memory that earlier runs had used.
The kernel's share then rose from 17% to 40%, and 176 writes failed. After 60 GiB had been written to `/dev/shm` and deleted on another such machine, no write of a run of 70 s failed.

## All key tables in one second

**Wrong guess:** that the first second, which has no batch interval yet, caused the tail, or that the machine was saturated. The p99 of each second showed one spike, at seconds 3 and 4, and then 50 ms with a quarter of the cores idle.
An app got its [Ed25519 table](bls-lanes.md#ed25519-in-the-lanes) with its fourth signature, so every validator built 450 tables in that second. At 180 us each, that is 8 s of CPU time.

| Option | Result |
|---|---|
| **An app's id delays its build by 0 to 15 signatures** | Chosen. It needs no shared state, and a fast app still gets its table at once |
| A rate limit on builds | Not built. A rate that is low enough here would leave 3,000 fast apps without tables for a minute |
| Build at the authentication | Not built. It moves the cost into a storm of connections, and gives the limited tables to idle apps |

| 450 apps for 20 s, in turn | Before | After |
|---|---|---|
| p99, ms | 4,985 (the machine's first run; 64 failed), 261, 286 | 97, 96, 95 |
| p99 of second 3, ms | 2,343, 352, 362 | 66, 64, 80 |
| Validator, us a block | 599, 414, 419 | 421, 415, 417 |
| Writer, ms a block | 17.1, 13.3, 13.8 | 13.5, 13.2, 13.2 |

These are single runs after the change, with 16 to 34 s of waiting in each group:

| Load | p50, ms | p99, ms | Failed |
|---|---|---|---|
| 450 apps for 70 s, with expiry | 49 | 167 | 0 |
| 550 apps for 15 s | 142 | 328 | 0 |
| 600 apps for 15 s | 2,382 | Timeout | 203 |
| Two calls, 300 apps for 15 s | 43 | 77 | 0 |
| Two calls, 400 apps for 15 s | 2,644 | 3,957 | 3 |

The first and the last second now set the p99 of a short run, with 160 to 210 ms and about 115 ms. The last one is probably the load generator's: a worker flushes its writers while other workers still post.

## A thread for each lookup

Each attempt to connect to a host name started a thread for its lookup. A process now shares one lookup for each name, for 4 s if it succeeded and otherwise for 1 s.
So a changed DNS record takes effect up to 4 s later. By calculation, a process with one app that posts once a second saves three quarters of its lookups, and one with many pools nearly all.

| 300 apps for 10 s, 33 validators killed at second 1, the name `localhost` | Before | After | After, with IP addresses |
|---|---|---|---|
| Writer, ms a block | 27.6, 28.1 | 16.7, 15.7, 15.2 | 14.2 |
| p99, ms | 152, 179 | 162, 96, 90 | 84 |

A third run of the old code, the machine's first, had 381 s of waiting and gave no report. The first run after the change had 46 s of waiting. Separate machines have not run the change.

## The backoff after an overload

A [probe's backoff](separate-clients.md) doubles up to 16 timeouts, and a fast probe took only a third off it. Each of the next writes therefore waited again, and most were refused.
In virtual time, 150 clients overloaded one link for 70 s, and ten of them then posted a block a second for 100 s, which is half of its capacity.
The cells are the goodput during the overload, in percent, and the failures of the 1,000 later writes.

| Load; timeout | 4x; 5 s | 10x; 5 s | Two calls, 10x; 10 s | Two calls, 4x; 5 s |
|---|---|---|---|---|
| Before | 102, 319 | 101, 233 | 99, 385 | 100, 180 |
| No wait is over two timeouts | 102, 93 | **59**, 118 | 89, 244 | 99, 132 |
| A probe without a queue divides the backoff by 8 | 101, 90 | 101, 116 | 100, 136 | 99, 89 |
| That, and no wait is over four timeouts | 101, 83 | 93, 28 | 99, 127 | 101, 55 |
| **A probe without a queue cuts the backoff to a quarter of the timeout** | 101, 133 | 100, 156 | 99, 119 | 100, 170 |
| The same, if "without a queue" is half as strict | 101, 63 | 101, 190 | 99, 28 | 99, 30 |
| The same, twice as strict | 101, 184 | 100, 110 | 99, 138 | 100, 57 |

Each cell is one seed, and ten apps are too few to rank the last five rows. We chose the rule with a guarantee: once an app has found the path idle, its backoff refuses no call until a probe is slow again.
Its limit is half of the lowest limit for a fast probe, since real overloads hold their probes near that limit, and must not look idle. **Only virtual time has run it.**
A cap on the wait for the first probe lowers the goodput of a heavy overload, since every fast probe admits an upload.

**An early probe that counts only on an idle path** has no such cost. A call that the backoff would refuse sends one, at most once in each timeout.
Two timeouts after an overload, 150 apps posted in turn at half the capacity. In four passes, 33, 10, 1 and 0 writes failed before, and 1, 0, 0 and 0 now.
The goodput in ten overloads, of 2 to 10 times the capacity with timeouts of 2 to 10 s and both flows, was 96 to 103% before and is 95 to 102% now.
A limit for "idle" that is twice as high changed nothing. These runs are in virtual time, where a probe costs a validator nothing. On real machines it adds up to one `Ping` for each app and timeout.

## Tried, and not adopted

The four rows of the first table ran at the same time in one network with 450 apps, each on 25 validators, twice.

| Variant | Validator, us a block | Why not |
|---|---|---|
| Unchanged | 418, 410 | |
| `MIMALLOC_PURGE_DELAY=10000` | 415, 409 | Page faults fell from 1.4 to 0.9 a block, for no gain and 5 MiB more |
| One code generation unit | 412, 404 | The build took 232 s for 151 |
| That, with fat LTO | 404, 397 | 358 s. `Cargo.toml` names the settings for those who want the 3% |

| Variant of the batch interval | Result |
|---|---|
| Utilization sampled three times as often | The first second's p99 was 187 ms, against 217 and 213 |
| A fixed 16 ms from the start | 111 ms. It would cost every idle validator that latency |
| It keeps rising to 32 ms at full utilization | Worse at 550 apps (p99 4.5 s for 0.3 s), and better at 600 (41 failures for 203), in one noisy run each |

## The remaining profile

With 450 apps, in full batches, in us for a block. The validator's figures are from the run of 70 s, and the writer's, divided by 100, from a run of 12 s before the changes.

| | Validator | Writer |
|---|---|---|
| BLS: the vote 90 and the certificate 31; the writer's two checks | 121 | 22 |
| Ed25519 | 25 | 1 |
| TCP | 26 | 34 |
| Task switches and wake-ups | 24 | 13 |
| Other kernel time | 20 | 14 |
| Copies and the allocator | 42 | 17 |
| TLS and hashing | 23 | 14 |
| The store and its index | 18 | |
| Transport, tokio, voting, coding and other | 77 | 30 |
| **Sampled** | **376** | **145** |

**The limits.**

- **At nominal load, the batch interval sets the CPU time.** Validators wait only once the CPUs are 60% busy, and 60% of 32 cores are 640 us for each of 30,000 pairs a second. So with IFMA, 0.4 times the release's 817 us cannot be
  reached while a validator answers at once, which is [the better trade-off on separate machines](request-path.md#the-interval-between-batches). One run with 300 apps took 585 us and 15.0 ms.
- **The capacity is about 550 apps without IFMA,** by 420 us and 14 ms a block. 750 apps leave 427 us for both. IFMA would save about 100 of the 560, by an estimate from [the lanes' figures](bls-lanes.md), so this CPU would probably miss that.
- **Stored bytes are 3.24 times the blocks,** or about 200 bytes too many on each validator. The only record that a block might do without is its second storage obligation, of 70 bytes. The rest needs a new format.

## A rebuild

`scripts/bench-rebuild` with `VALIDATORS=25 SIZE=128KiB FILL_RATE=6 FILL_SECONDS=32 LOAD_SECONDS=18`, and two cores for the wiped validator. Nothing was changed.
Two runs restored 5,834 and 5,794 blobs a second from the process's start, or **19.4 and 19.3 times the ingest**, against a target of 20. In the first, both cores were busy for 6 of the 10 s.
Of its 259 us for a blob, 91 were BLS and about 60 the lookups and updates of the index. So the 9.6 times of [separate machines](rebuild.md#on-separate-machines) is the same work on the one core that their tunnel and hypervisor leave.

A peer's certificate comes without hints, so it needs three square roots and the clearing of a cofactor. Hints would change the protocol.
Clearing the cofactor once for each weighted sum would save an estimated 12 us, or 5%, and would give the batch check two kinds of message point. It was not built.
