# Where the time goes

Questions that only separate machines answer:

1. Which phase of a write takes the time at nominal load, and which one makes the slowest 1% slow?
2. Do the machines compute, send, wait for the disk or wait for each other?
3. What limits a burst, a failure of 33 validators, 3,000 apps, and five regions?
4. What did the rewrite of the request path, the signatures, the transport and the congestion window gain over `7e16942`, on the same machines?
5. Does overload still collapse, with separate and with shared connections? Is the fourth round trip between regions gone?

**Answer for `7e16942`:** a typical write takes 39 ms, against a limit of 17 ms. Of that, 88% is three rounds in which the machines mostly wait for
each other. The tail belongs to machines that the hypervisor starves. Overload collapses, because its queue is in the network, where no validator sees it.

## Setup

The full size: 100 validators on separate virtual machines of 2 cores, and 300 apps on 15 machines of 8 cores, each app posting 512 KiB a second.
All are AMD EPYC with IFMA. Syncs, TLS and signature checks are on. The network is a tunnel on the same cores, with an MTU of 60,000 bytes.
The timeout is 5 s. [performance.md](../docs/performance.md#where-the-time-goes) has the commands.

**The machines shared busy hosts.** The hypervisor stole up to 1.5 of a validator's 2 cores, and up to 4.5 of a load host's 8, and which load hosts suffered changed between runs.
So the p99 below says more about the worst host than about the code. No other commit ran in turn, and these figures do not compare with those of other machines.

| Nominal load, every run | p50, ms | p99, ms | Failed | Most cores stolen from a load host |
|---|---|---|---|---|
| `post_block`, A. One load host did not connect in time, so 280 apps | 39 | 176 | 0 of 5,600 | 2.3 |
| `post_block`, B, without the trace | 37 | 1,546 | 0 of 6,000 | 4.2 |
| `post_block`, C | 48 | 4,641 | 57 of 6,000 | 4.0 |
| Two calls | 40 | timeout | 64 of 4,500 | 4.3 |
| `--fast-quorum 67`, two rounds | 28 | 452 | 0 of 3,600 | 3.8 |
| `--shared-connections --processes 2` | 42 | 885 | 0 of 3,000 | 4.0 |
| `--zipf` | 53 | 2,142 | 1 of 3,600 | 4.1 |
| Only 15 apps | 50 | 150 | 0 of 150 | 1.0 |

No block that was read back differed, in any run on this page. Two further runs were void, since their new validators met those of the previous run and refused to vote.

## The limit

| Part | ms | How it was counted |
|---|---|---|
| A round trip to the quorum | 4.0 | The 67th percentile of 3,000 empty TCP handshakes from load hosts to validators, with 15 apps. The median is 2.9 |
| One commit | 0.9 | The commit thread's time in disk waits in run C (0.47 s a second), divided by its 531 flushes a second |
| Encoding and verification | 2.3 | Their CPU time |
| A validator's cryptography | 0.2 | `certda bench floor` |
| **Three rounds** | **17** | 3 × 4.9 + 2.5. **Measured: 37 to 48, or 2.2 to 2.8 times the limit** |
| Two rounds | 12 | Measured: 28 |

The limit leaves out the transfer of 1.6 MB, since the link's bandwidth was not measured. The round that carries it is 2 ms longer than the others.

## The table

In ms. "Typical" is the mean of the certified writes from p45 to p55, and "slowest" that of the slowest 1%. For a round, the first figure is the time until the next step,
and the others count from its first request. An answer more than 1 s after the write has returned is not seen, so "last" is a lower bound.

| `post_block`, run A | Typical | Half | Quorum | 90% | Last | Slowest | Half | Quorum | 90% | Last |
|---|---|---|---|---|---|---|---|---|---|---|
| Queueing: timer, admission, compute thread | 1.5 | | | | | 5.7 | | | | |
| Encoding | 1.3 | | | | | 4.2 | | | | |
| Prepare, with the fragments | 12.9 | 11.3 | 12.8 | 29.6 | 383 | 89.5 | 67 | 76 | 102 | 456 |
| Confirm | 10.7 | 9.1 | 10.7 | 26.9 | 376 | 64.1 | 58 | 64 | 83 | 425 |
| Signing the intent and the header, with the wake-ups | 0.5 | | | | | 2.2 | | | | |
| Vote | 11.1 | 9.4 | 11.1 | 26.7 | 372 | 62.1 | 57 | 62 | 80 | 410 |
| Aggregation | 0.1 | | | | | 0.5 | | | | |
| Verification and return | 1.4 | | | | | 3.4 | | | | |
| **Total** | **39.4** | | | | | **232** | | | | |
| **Two calls** | | | | | | | | | | |
| Queueing | 1.5 | | | | | 155 | | | | |
| Encoding | 1.3 | | | | | 5 | | | | |
| Vote for the blob, with the fragments | 12.6 | 11.3 | 12.6 | 31.6 | 395 | 1,738 | 1,427 | 1,738 | 2,208 | 3,311 |
| Confirm | 10.1 | 8.7 | 10.1 | 28.2 | 384 | 1,319 | 916 | 1,319 | 1,912 | 2,958 |
| Signing, with the wake-ups | 0.7 | | | | | 62 | | | | |
| Vote | 10.7 | 9.2 | 10.7 | 27.7 | 377 | 1,281 | 778 | 1,281 | 1,842 | 2,180 |
| Aggregation | 0.1 | | | | | 1 | | | | |
| Verification of both certificates, and return | 2.6 | | | | | 6 | | | | |
| **Total** | **39.5** | | | | | **4,567** | | | | |

The long tail, from 90% to the last, is about 350 ms in every round. No write waits for it while more than a quorum is up.
It does disable the fast path, because one of 100 validators is nearly always late: no write of run A, and 5 of run C, did without the confirmation.

### Computing, sending, disk or waiting

The typical write of run A, up to each quorum. The validators' rows are means over all requests at the median host, so the split is approximate.

| The time goes to | ms | Share | Measurement |
|---|---|---|---|
| The writer computing | 2.8 | 7% | The jobs' CPU time, and signing |
| The writer sending | 4.6 | 12% | From each round's first request to its last. It overlaps with the earlier requests' flight |
| The writer's timer and hand-offs | 1.9 | 5% | The other steps outside the rounds |
| A validator computing | 0.8 | 2% | Its runtime threads' CPU time for a block. Some of it is after the certificate |
| A validator's own commit | 2.8 | 7% | Three commits |
| A validator waiting for an earlier commit, the commit interval or a core | 8.7 | 22% | 4.1 ms from a request's arrival to its answer, three times, less the two rows above |
| The network, both tunnels, and waiting for the 67th validator | 17.8 | 45% | The remainder. Under load an empty TCP handshake takes 5.9 ms at the median, 9.2 at 67% and 35 at 90% |

From the quorum to 90%, another 16 ms a round, the writer has moved on and the starved validators below are waiting for a core.

| Cores at the median host, run A | In certda | Outside certda: kernel, tunnel and sampler | Stolen | Idle | certda's runtime threads waiting for a core |
|---|---|---|---|---|---|
| Validator, of 2 | 0.31 | 0.47 | 0.20 | 0.98 | 0.24, with 2,570 wake-ups a second |
| Load host, of 8 | 0.44 | 1.27 | 0.89 | 5.61 | 0.05 |

No machine is busy, and 15 apps are no faster than 300. A round without fragments costs 85% of one with them. So the cost is in rounds, packets and wake-ups, not in bytes or cryptography.

### Why the last ones were last

They were slower machines. They had no more work and no fault.

| Validators in run A, by stolen cores | Count | Response to a vote, p50, ms | p99 |
|---|---|---|---|
| Under 0.1 | 35 | 8 | 48 |
| 0.1 to 0.5 | 47 | 10 | 58 |
| Over 0.5 | 18 | 28 | 527 |

Four validators, with 1.2 to 1.4 cores stolen, were last in 89% of all rounds. A request spent 64 to 124 ms inside them, against 4 ms, for the same CPU time.
The slowest 1% of the writes all came from three load hosts with 1.6 to 2.3 cores stolen, and in run C from one with 4.0.
The three least starved load hosts of run A had a p50 of 32 to 34 ms and a p99 of 44 to 47 ms.

## At the limits

Each row is one run of 10 to 15 s.

| Condition | p50 / p99, ms | Failed | What limits it |
|---|---|---|---|
| All apps in the same 5 ms | 383 / 2,177 | 0 | The network path. The rounds take 138, 156 and 73 ms, of which 4 ms each are inside the median validator. Confirmations queue behind other apps' fragments. The least starved load host has 206 / 377 |
| 33 killed at second 5 | p50 from 45 to 680–1,000 | 45 of 4,500 | The slowest survivor, in each of three rounds. Half of the committee answers in 23 ms and the 67th in 220 to 260. The one that is last most often has 1.5 cores stolen |
| 33 paused at second 5 | p50 from 38 to 700–1,550 | 12 of 4,500, and 2 reads | The same: 24 ms for half, and 300 for the quorum |
| 600 apps | 92 / timeout | 4% | Two load hosts have all the failures. 257 MB/s are certified, the most of any run |
| 1,005 apps, of which 871 connected | timeout | 51% | 166 MB/s. The median validator answers in 205 ms, 10 of them inside it. The median host has 0.7 idle cores, no validator that reported refuses for load, and a load host retransmits 2,000 segments a second |
| 1,995 apps, of which 1,729 connected | timeout | 94% | 44 MB/s. Validators receive 29 bytes for each certified one, instead of 3.2 |
| 3,000 apps, of which 1,800 connected | timeout | 97% | 26 MB/s |

The missing apps are those of load hosts on which a takeover exceeded 5 s, or ended after the start, while all apps connected at once.

In overload each round takes about 950 ms, with or without fragments. So a write uploads its bytes and then times out in a later round. An app that posts once a second never fills its own window.
Read-backs failed too at the two highest loads, 18 of 107 and 19 of 37, as timeouts or as unavailable.
The system recovers by itself: 30 further apps that kept posting saw their last failure 10 and 11 s after the overload had ended.

After the kill, the writers' runtime threads on two inspected hosts used 0.5 to 0.8 cores instead of 0.35, and about 0.4 after the pause. One machine with 40 validators did not show this, and the cause is unknown.

### Five regions

Each region has 20 validators and 60 apps, with round trips of 60 to 230 ms between them. **The MTU is 60,000 bytes, not 1,500**, so a fragment is one packet and the congestion window plays no part. The timeout is 10 s, and no write failed.

| Round trip to the quorum, ms | `post_block`: p50 / p99 | `--fast-quorum 67` | Two calls |
|---|---|---|---|
| 120 | 391 / 616 | 255 / 264 | 387 / 411 |
| 140 | 446 / 666 | 299 / 366 | 460 / 2,374, with a starved load host |
| 190 | 594 / 4,903, with a starved load host | 396 / 438 | 604 / 836 |
| 190 | 603 / 815 | 401 / 421 | 608 / 632 |
| 230 | 709 / 953 | 475 / 501 | 716 / 736 |

The median is within 40 ms of its round trips. **The p99 of `post_block` is a fourth round trip.** On four quiet load hosts, 84 of 600 writes waited a whole round trip for the fast quorum,
missed it, and only then sent the confirmation. The fast path succeeded for 13.

## What to change

1. Send the confirmation at the quorum, instead of waiting for the fast quorum first. That removes the fourth round trip.
2. Remove a round or its packets. `--fast-quorum 67` gains 9 to 20 ms, more than all the computing of a write.
3. Limit the uploads in flight by their delay, for a whole process, and start only writes that can finish all their rounds. Validators' refusals cannot signal this overload.
4. Reduce a validator's hand-offs between threads. Probably each costs a scheduling delay on a starved machine, and with 33 validators out that machine decides every round.

## The instrument

`certda bench --trace` wraps the client's transport and environment, so it needs no hook in the writer, and a run without it executes none of its code. It keeps each request's
reply after the writer has stopped waiting, which is how it sees the last answers. It costs a future for each request: the writer's CPU time for a block was 20.9 ms without it, and 23.6 and 28.7 ms with it.
Failed writes are not traced, so the phases of an overloaded run describe its survivors.

The first reading of the table was that requests queue inside certda. The run with 15 apps and the handshake times showed that most of a round is the machines' network.
