# Where the time goes

Questions that only separate machines answer:

1. Which phase of a write takes the time at nominal load, and which one makes the slowest 1% slow?
2. Do the machines compute, send, wait for the disk or wait for each other?
3. What limits a burst, a failure of 33 validators, 3,000 apps, and five regions?
4. What did the rewrite of the request path, the signatures, the transport and the congestion window gain over `7e16942`, on the same machines?
5. Does overload still collapse, with separate and with shared connections? Is the fourth round trip between regions gone?

**Answer:** a typical write takes 25 to 28 ms, against 33 to 35 before and a limit of about 16. Of that, 88% is three rounds in which the machines mostly wait for
each other. The tail belongs to machines that the hypervisor starves. The fourth round trip is gone. **Overload still collapses if each app has its own connections.**
With shared ones, 3,000 apps get 1,250 MB/s. The [probe before each upload](separate-clients.md), which is meant to end that collapse, came after the measured builds.

## Setup

The full size: 100 validators on separate virtual machines of 2 cores, and 300 apps on 15 machines of 8 cores, each app posting 512 KiB a second.
Each load host also reads back 10 blocks a second. All are AMD EPYC with IFMA. Syncs, TLS and signature checks are on. The network is a tunnel on the same cores,
with an MTU of 60,000 bytes. The timeout is 5 s. [performance.md](../docs/performance.md#commands) has the commands.

| Build | What it is |
|---|---|
| Earlier | `7e16942`, which the first version of this page measured on other virtual machines |
| Rewritten | `70e1402`. A validator's batches start up to 16 ms apart once its CPUs are 12 to 22% busy |
| **Tuned** | `70e1402` with `UTILIZATION_RANGE` of `batch_interval.rs` at 0.6 to 0.8. It was built after the first pair of runs had shown the regression, and `7102c09` adopts its range |

**The machines shared busy hosts.** The hypervisor stole up to 1.3 of a validator's 2 cores, and up to 4.9 of a load host's 8. No machine was replaced:
in the earlier runs, a load host's stolen time did not predict that of its next run (correlations of -0.4 to 0). The last column leaves out the load hosts with a core or more stolen.

| Nominal load, every run, in their order | p50, ms | p99, ms | Failed | Validator's CPU, us a block | Most cores stolen from a load host | p50 / p99 of the 9 to 13 other load hosts |
|---|---|---|---|---|---|---|
| Earlier, 20 s | 33 | 91 | 0 | 946 | 1.6 | 31 / 69 |
| Rewritten | 66 | 1,459 | 0 | 516 | 3.8 | 65 / 81 |
| Earlier | 34 | 1,214 | 0 | 937 | 3.9 | 31 / 78 |
| Rewritten | 65 | 263 | 0 | 508 | 3.7 | 64 / 74 |
| Earlier | 35 | 1,577 | 0 | 992 | 3.9 | 32 / 73 |
| Rewritten | 72 | 522 | 0 | 547 | 4.3 | 69 / 90 |
| Rewritten, with the [delaying trace](#the-instrument) | 84 | 375 | 0 | 538 | 3.7 | 83 / 102 |
| **Tuned**, 15 s from here on | 28 | 77 | 0 | 873 | 1.4 | 27 / 52 |
| Earlier | 33 | 90 | 0 | 940 | 1.4 | 32 / 70 |
| **Tuned** | 26 | 157 | 0 | 881 | 2.2 | 25 / 142 |
| Rewritten | 66 | 2,394 | 1 of 4,500 | 537 | 4.7 | 64 / 76 |
| **Tuned**, with the delaying trace | 33 | 3,297 | 24 of 4,500 | 880 | 4.9 | 30 / 58 |
| Rewritten, with no interval at all | 26 | 833 | 0 | 891 | 4.3 | 25 / 47 |
| **Tuned**, with the corrected trace: the run of [the table](#the-table) | 25 | 1,616 | 2 of 4,500 | 882 | 4.0 | 23 / 44 |

**The rewrite doubled the median, and the batch interval was the whole cause.** In the first second of each run, before the interval starts, its p50 was 28 to 30 ms.
The interval was meant for scarce CPUs, but a validator with two cores of its own is 25% busy with it and 38% without, and a write waits in each of three rounds.
The tuned build pays for its latency with 940 syncs a second instead of 160, so it uses only 7% less CPU than the earlier one. The writer's CPU for a block fell from 15 to 17 ms to 14.

No block that was read back differed, in any run on this page.

## The limit

| Part | ms | How it was counted |
|---|---|---|
| A round trip to the quorum | 4.0 | The 67th percentile of 3,000 empty TCP handshakes with 15 apps. **It is from the earlier machines**, and was not measured again |
| One commit | 0.8 | `commit_duration_seconds` at the median validator |
| Encoding and verification | 1.3 | Their CPU time |
| A validator's cryptography | 0.1 | `certda bench floor` |
| **Three rounds** | **16** | 3 × 4.8 + 1.4. **Measured: 25 to 28, or 1.6 to 1.8 times the limit.** Earlier: 2.2 to 2.8 times 17 ms |

The limit leaves out the transfer of 1.6 MB. If every round took only as long as its first answer, a write would take 14 ms.

## The table

One traced run of the tuned build, in ms. "Typical" is the mean of the certified writes from p45 to p55, and "slowest" that of the slowest 1%. For a round, the first figure is the time
until the next step, and the others count from its first request. An answer more than 1 s after the write has returned is not seen, so "last" is a lower bound.

| `post_block` | Earlier typical, on other machines | Typical | Half | Quorum | 90% | Last | Slowest | Half | Quorum | 90% | Last |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Queueing: timer, admission | 1.5 | 1.2 | | | | | 37 | | | | |
| Encoding | 1.3 | 0.7 | | | | | 4 | | | | |
| Prepare, with the fragments | 12.9 | 8.5 | 7.6 | 8.4 | 15.7 | 58 | 789 | 671 | 789 | 1,096 | 1,716 |
| Confirm | 10.7 | 6.9 | 6.2 | 6.9 | 13.6 | 57 | 537 | 510 | 653 | 961 | 1,509 |
| Signing, with the wake-ups | 0.5 | 0.3 | | | | | 1 | | | | |
| Vote | 11.1 | 6.3 | 5.7 | 6.3 | 12.1 | 57 | 612 | 400 | 612 | 912 | 1,270 |
| Aggregation, verification and return | 1.5 | 0.7 | | | | | 2 | | | | |
| **Total** | **39.4** | **24.6** | | | | | **1,981** | | | | |

The long tail, from 90% to the last, is about 45 ms in every round. No write waits for it while more than a quorum is up. It does disable the fast path: every typical write confirms.

### Computing, sending, disk or waiting

The typical write, up to each quorum. The validators' rows are means over all requests at the median host, so the split is approximate.

| The time goes to | ms | Share | Earlier, ms | Measurement |
|---|---|---|---|---|
| The writer computing | 1.6 | 7% | 2.8 | Encoding, signing and verification |
| The writer sending | 3.2 | 13% | 4.6 | From each round's first request to its last. It overlaps with the earlier requests' flight |
| The writer's timer and hand-offs | 1.4 | 6% | 1.9 | The other steps outside the rounds |
| A validator computing | 0.6 | 2% | 0.8 | Its runtime threads' CPU time for a block. Some of it is after the certificate |
| A validator's own commit | 2.3 | 9% | 2.8 | Three commits |
| A validator waiting for an earlier commit or a core | 1.8 | 7% | 8.7 | 1.6 ms from reading a request to its answer, three times, less the two rows above |
| The network, both tunnels, and waiting for the 67th validator | 13.7 | 56% | 17.8 | The remainder |

| Cores at the median host | In certda | Outside certda: kernel, tunnel and sampler | Stolen | Idle | certda's runtime threads waiting for a core |
|---|---|---|---|---|---|
| Validator, of 2 | 0.25 | 0.50 | 0.07 | 1.14 | 0.13, with 3,200 wake-ups a second |
| Load host, of 8 | 0.30 | 1.01 | 0.31 | 6.48 | 0.02 |

No machine is busy, and a round without fragments costs 75 to 80% of one with them. So the cost is in rounds, packets and wake-ups, not in bytes or cryptography.

### Why the last ones were last

They were slower machines, without more work or a fault. The 59 validators with under 0.1 cores stolen answered a vote in 4.9 ms at the median, and the 12 with over 0.5 in 19.7 ms.
Six of those were last in 71% of all rounds. The slowest 1% of the writes all came from one load host, whose first answer alone took 100 to 280 ms in each round.

## At the limits

Each row is one run of 10 to 15 s. A † marks the delaying trace, and the earlier figures are from other machines unless stated.

| Condition | Tuned: p50 / p99, ms; failed | Rewritten † | Earlier | What limits it now |
|---|---|---|---|---|
| Two calls | 29 / 745; 0 | 91 / 223; 0 | 40 / timeout; 1.4% | Three rounds, and starved load hosts. The 12 others have 27 / 48 |
| All apps in the same 5 ms | 237 / 758; 0 † | 280 / 3,111; 0.4% | 383 / 2,177; 0 | The network path. The rounds take 105, 75 and 57 ms, of which 2 ms each are inside the median validator. A load host retransmits 380 segments a second |
| 33 killed at second 5 | 138 / 326; 0 † | 145 / 458; 0 | 715 / timeout; 1% | The slowest survivor, in each round. Half of the committee answers in 10 ms, and the 67th in 45. After the kill, p50 is 140 to 205 |
| 33 paused at second 5 | 129 / 315; 0 | 143 / 475; 0 | 871 / 3,910; 0.3% | The same. After the pause, p50 is 130 to 185 |
| 600 apps | Not run | 96 / 2,191; 0 | 92 / timeout; 4% | The batch interval and starved load hosts. 296 MB/s |
| 1,005 apps | 382 / timeout; 13%; 385 MB/s | See below | **The same machines:** 1,561 / timeout; 10%; 376 MB/s | The load hosts' network path. Six hosts with a core or more stolen have 99% of the failures. A request spends 4 ms in the median validator, which has 0.8 idle cores |
| 1,995 apps | Timeout; 80%; 162 MB/s | | 1,729 connected: 94%; 44 MB/s | Collapse. Validators receive 8 bytes for each certified one, instead of 3.1. A load host retransmits 5,500 segments a second |
| 3,000 apps | Timeout; 96%; 44 MB/s | | 1,800 connected: 97%; 26 MB/s | Collapse: 33 bytes for each certified one, and 10,000 retransmissions a second. A request still spends only 6 ms in the median validator, which has 0.7 idle cores and refuses nothing for load |
| 3,000 apps, `--shared-connections --processes 4` | 1,406 / timeout; 5.6%; **1,250 MB/s** | | Not run | No collapse: 3.15 bytes for each certified one, and 2,527 of the 2,535 failures are the writer's own refusals. The median validator has 0.4 idle cores, and spends 0.72 in certda and 0.71 outside it |

All apps connected in time. The rewritten build's run with 1,005 apps was fetched before 4 of the 15 load hosts had written their results. The other 11 had a p50 of 2,734 ms, and 17% failed.

- **The collapse needs many clients.** A congestion window belongs to a client, and an app that posts once a second never fills its own. With 60 clients in place of 3,000, the goodput is 28 times as high.
  That run also has a fiftieth of the connections, so it does not separate the two causes.
- The system recovers by itself: 30 further apps that kept posting saw their last failure 7 and 9 s after the overload had ended. At the two highest loads, 2 and 10 read-backs failed, as timeouts or as unavailable.
- In overload, validators received 0.08 to 0.57 bytes from peers for each certified byte, against 0.001 at nominal load. What those bytes are was not examined.
- **After a kill, a writer's CPU for a block doubles**, to 41 ms against 20 after a pause. The samples show `certda-resolver` threads: each reconnection to a host name starts one. Their share was not measured.

### Five regions

Each region has 20 validators and 60 apps, with round trips of 60 to 230 ms between them. **The MTU is 60,000 bytes, not 1,500**, so a fragment is one packet and TCP's congestion window plays no part.
The build is the tuned one, the timeout is 10 s, and no write failed.

| Round trip to the quorum, ms | Three of them | `post_block`: p50 / p99 | Earlier, on other machines | Two calls |
|---|---|---|---|---|
| 120 | 360 | 315 / 375 | 391 / 616 | 375 / 1,290, with a starved load host; the others' p99 is 382 |
| 140 | 420 | 375 / 432 | 446 / 666 | 434 / 509, likewise; 449 |
| 190 | 570 | 464 / 557 | 594 / 4,903 | 587 / 799, likewise; 604 |
| 190 | 570 | 469 / 782, with a starved load host; the others' p99 is 529 | 603 / 815 | 588 / 641 |
| 230 | 690 | 515 / 617 | 709 / 953 | 700 / 720 |

**The fourth round trip is gone**, since the confirmation now races the fast quorum. The median is below three round trips, so the fast path wins here:
it is the round trip to the farthest region, that to the quorum, and 44 to 55 ms.

## What stands in the way

1. Clients that each send little do not see their common queue, and validators do not see it either, since it is in the network. In these builds, only shared connections avoid the collapse.
2. A write has three rounds, and 56% of its time is outside certda. The earlier build gained 9 to 20 ms with `--fast-quorum 67`.
3. With 33 validators out, the most starved survivor decides every round. Stolen time counts as utilization, so that validator probably also waits for its batch interval.

## The instrument

`certda bench --trace` wraps the client's transport and environment, so it needs no hook in the writer, and a run without it executes none of its code. It keeps each request's
reply after the writer has stopped waiting, which is how it sees the last answers. It raises the writer's CPU for a block from 14 ms to 17. Failed writes are not traced.

**At `70e1402` the trace delayed what it measured**, by 6 ms in the tuned build and 18 in the rewritten one. Each traced request had its own reply queue, so the pool took one write for 100 concurrent
broadcasts, and held its requests back to share system calls. Traced requests are now single calls, which the pool never delays. So a traced run does not show the pool's own pauses, and is 1 to 3 ms faster.
