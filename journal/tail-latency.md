# The tail with a third of the validators out

## Problem

With 33 of 100 validators out, a write needs all of the other 67. On separate machines the p99 rose from 34 to 85 ms on a LAN,
and we could not say whether the code or the machines caused that.

## Method

The writer logs the latency of each quorum and its last signer. `experiments/tail-attribution` runs two probes on every host that
share nothing with certda but the hardware: a real-time thread on each core, and a small synced write in the data directory. A write among the
slowest 1% is attributed to a stall if that covers half of its latency beyond the median.

The first runs used 16 validators of 2 cores, with 300 apps and blocks of 90 KiB, so that each validator had its nominal 300 fragments of 15 KiB a second.
Five were killed. One run of each, on the same machines.

## Profile

| Data directory | Validators | p50, ms | p99, ms | Slowest 1%: last signer's disk | Its CPU | Load host's CPU | No stall |
|---|---|---|---|---|---|---|---|
| Loop device | 16 | 12 | 27 | 41 | 0 | 8 | 71 |
| Loop device | 11 | 20 | 48 | 264 | 33 | 2 | 1 |
| The machine's disk | 16 | 9 | 18 | 0 | 0 | 1 | 119 |
| The machine's disk | 11 | 11 | 20 | 17 | 3 | 0 | 280 |

**The tail was the sync on the slowest disk.** Two of the 11 validators were the last signer of 92% of the slowest writes. All our earlier
figures for separate machines had the data on a loop device, which we need only to drop unsynced writes in a power loss. With the validator idle, 16 KiB
written to preallocated space and synced took 2.2 ms there at p50 and 6.6 ms at p99, against 0.4 and 1.8 ms on the machine's own disk. Benchmarks now use that disk.
The figures improved for this reason, and not because of the code.

The probe shares its disk with the validator, so it cannot tell a slow disk from one that the validator keeps busy. The third and fourth
rows do: the same load leaves almost no stalls on the other disk.

**Wrong guess:** that certificate batches on the background thread delay votes. On the faster disk, losing a third of the validators costs 3 ms at p99.

## Load beyond nominal

The same 16 validators on their own disks, 15 s each, with `--timeout 5s`:

| Blocks a second | Certified in time | p99, ms | Validator, us a block |
|---|---|---|---|
| 1,500 | All | 68 | 606 |
| 2,100 | All but 5 | 4,395, a growing backlog | 592 |
| 3,000 | 41% | Timeout | 1,124 |

At 3,000, `top` on two validators showed 1.0 core for the validator, 0.12 to 0.25 taken by the hypervisor, 0.14 to 0.46 idle, and the rest, 0.45 to 0.6, in the
network tunnel. T7 leaves a validator 667 us a block on 2 cores. At 600 us for the validator and about 250 for the tunnel, it is out of reach on these machines.

## On 100 machines

With the data on the machines' own disks, and 20 load hosts in place of 30. One run each.

| Condition | p99 before, ms | p99, ms | Slowest 1% |
|---|---|---|---|
| LAN, 33 killed and then paused | 85 | 41 | Not probed |
| LAN, 33 send invalid votes, 60 s (before: 120 s) | 92 | 96 | 176 of 180 without a stall. 166 ended in the two seconds after the lies began |
| Five regions, 33 killed | 306 to 520 | 216 to 318 | Of 100: 32 with a disk stall, 5 with a CPU stall, 63 with none |
| Five regions, 33 send invalid votes | 448 to 576 | 355 to 497 | Of 100: 66 with a CPU stall of the last signer |

**The remaining miss of T4 is the writer's search for invalid votes.** It takes about 60 pairing checks, once for each app, and 15 apps share a host of 4 cores. The 300
writes that pay for it are 1.7% of a 60 s run, so they set its p99. From the third second on, the quorum's p99 was 39 ms. Sharing suspects between a process's apps
would hide that cost in this benchmark and not for an app on its own, so we did not build it.

A first run of that row had a p99 of 1.3 s. **That was our schedule's mistake:** a validator that had been wiped 40 s earlier did not vote yet, so 34 were faulty
for two seconds. Its later seconds had 33 to 100 ms.

**T3 is missed on slow load hosts.** At MTU 1500 a block costs a load host 19 to 32 ms of CPU, against 13 ms at MTU 60,000, because each fragment is 12 packets through
the tunnel. In each site the fastest host had a p99 of 34, 31, 37, 43 and 40 ms above the quorum RTT. The three hosts that needed the most CPU time, 29 to 32 ms a block, were 64, 86 and
134 ms above it. The larger window took 3 to 8 ms off the median in four sites, together with the disks' change; the site with two slow hosts lost 9 ms.

With 33 wiped, the write p99 was 130 ms: 100 to 178 ms in each second from the end of their certificate imports until they voted, and 35 to 63 ms afterwards. In that period every write
needs all 67 donors, which are also decoding.

## The send order and the window, each by itself

100 validators on five machines at the distances of the third site, with a quorum RTT of 190 ms and MTU 1500. Ten apps on a sixth machine, for 12 s. Three client builds of
`4a024ae` ran in turn, three times each. With 120 writes a run, the p99 is the second slowest.

| Client | p50, ms | p99, ms |
|---|---|---|
| Unchanged | 210, 208, 210 | 237, 217, 223 |
| Sending in index order | 214, 215, 217 | 220, 220, 225 |
| One stage of padding in place of four | 217, 218, 219 | 241, 235, 239 |

The send order gains 4 to 7 ms at the median, and nothing that shows at p99. The larger window gains 7 to 11 ms.
