# The writer's CPU for a block

## Problem

A 512 KiB block among 100 validators cost its writer 13.3 ms at `8c8d821`, and T6 asks for 6 ms. **That is still missed.**

All figures are from one 32-core machine at a load average of 200 to 500, with the data in memory, so latencies mean little. CPU time
varies by about 10% between runs, and falls when a run has a backlog, because messages then share wake-ups. "Concurrent" variants ran
at the same time, on different apps of one network. The others ran in turn.

| `certda bench`, in turn, ms a block | `8c8d821` | Now |
|---|---|---|
| 100 validators, 30 apps, 512 KiB | 10.9, 11.8, 9.3 (the first and the last with a backlog) | 11.0, 11.5, 9.7 |
| 4 validators, 10 apps, 4 KiB | 2.9, 3.4, 2.8 | 2.1, 2.1, 2.0 |

## Profile

20 apps on 100 validators, 11.9 ms a block, with pairings in the lanes.

| Share | Work |
|---|---|
| 48% | The kernel, on the runtime thread. It is mostly 200 `sendmsg` calls, which on loopback run the receiver's TCP too. 22% are the two functions that account for waking a validator and for switching tasks |
| 31% | The runtime thread in user space. The allocator has about 5%, copies 1.8% and AES 1.4%. No other function has over 1.2% |
| 13% | Encoding, and the quorum's aggregate check |
| 4% | The second aggregate check |
| 2% | The write-ahead log |

So the cost follows the number of messages, and the kernel's share alone is about the target. The roofline of 3 ms in
[write-path.md](write-path.md) has no term for it.

## What each change gains

| Change | Load | Figure | Without | With it |
|---|---|---|---|---|
| Pairings in the lanes, and kernel entropy; concurrent | 100 validators, 512 KiB | Writer, ms a block | 11.6, 10.5, 10.9 | 10.3, 9.8, 10.1 |
| | 4 validators, 4 KiB | | 3.2, 3.2, 2.6 | 2.2, 2.2, 2.0 |
| A busy app's certificate shares its next proposal's write | 100 validators, one app, 35 blocks of 16 KiB a second | Writer, ms a block | 7.3, 7.4, 6.8 | 6.8, 4.6, 4.9 |
| | | Validator, us a block | 692, 694, 646 | 714, 602, 605 |
| | The same, concurrent, in a backlog | Writer, ms a block | 5.1, 5.3, 7.1 | 5.2, 4.7, 5.8 |
| | 4 validators, 10 apps, 40 blocks a second each; concurrent | | 1.20, 1.12, 1.09 | 1.27, 1.00, 1.06 |
| Kernel entropy, with the lanes in the same build | `certda post`, 4 validators, 4 KiB | CPU, ms | 54, 65, 63 | 28, 30, 27 |
| | | Elapsed, ms | 173, 158, 124 | 106, 61, 81 |
| At most four runtime threads | `certda post`, 4 validators, 512 KiB | CPU, ms | 38, 32, 34 | 22, 21, 22 |
| | | Elapsed, ms | 73, 72, 67 | 62, 44, 43 |
| | The same with 100 validators | Elapsed, ms | 314, 307, 305 | 281, 281, 336 |

**Deferred certificates.** An app whose last two states were under 50 ms apart leaves each certificate on its links until the next request, or for
50 ms. A reader on other connections may wait that much longer for the last state of a burst. An app that posts once a second gains nothing.
The first version had one deadline for the pool, at which it also wrote the certificates of later blocks. Each link now has its own.
With every block read back at once, at 35 a second, no read failed. The median write then took 0.1 to 2.1 s without deferral and 0.4 to 3.8 s with it,
which the load on the machine leaves unexplained.

**Kernel entropy.** AWS-LC starts its CPU jitter source before the first TLS handshake, which was over 40% of the samples of `certda post`.
`.cargo/config.toml` selects its other source, the kernel's generator. A program that uses the SDK sets `AWS_LC_SYS_NO_JITTER_ENTROPY=1` in its own build for the same gain.

## Tried, and not kept

| Variant | Figure | Without | With it | Why not |
|---|---|---|---|---|
| Every certificate waits up to 1.5 s for the next proposal; 30 apps, 512 KiB | Writer, ms; concurrent | 9.6, 9.7, 10.2 | 8.0, 7.7, 8.3 | Readers would see each state a second late |
| | Validator, us | 808, 836, 892 | 757, 818, 874 | |
| No second aggregate check; 100 validators | Writer, ms | 10.1, 9.4, 10.7 | 9.9, 9.1, 10.3 | It saves the writer 0.3 ms, and costs the validators 12 to 22 ms in all |
| | Validator, us | 808, 836, 892 | 1,024, 953, 1,055 | |
| The same; 4 validators, 4 KiB, concurrent | Writer, ms | 2.2, 2.2, 2.0 | 2.1, 1.8, 1.6 | The slowest validator would be in no bitmap, where it finds the votes that its log has lost |
| mimalloc, preloaded; concurrent | Writer, ms | 11.9, 8.6, 8.7, 8.8 | 11.8, 8.6, 8.9, 8.7 | No gain, so resident memory was not compared |
| jemalloc, likewise | | | 10.2, 9.0, 9.6, 9.1 | Likewise |
| Huge pages for a 64 MiB body in the gateway | Gateway CPU, ms | 400, 580, 440, 360 | 400, 530, 770, 690 | Page faults fell from 17,400 to about 1,200, but no time did. Worth repeating on an idle machine |

Not tried:

- **A certificate sent at once to `f + 1` validators only**, and to the others with the next proposal. It would gain up to two thirds of the first
  row above, and cost a prompt reader further round trips.
- **Sending on several threads** saves no CPU. Its effect on the latency needs idle cores to measure.
- **One batch for a busy app's aggregate checks**, and the cached lines of the committee's key for the second check.
