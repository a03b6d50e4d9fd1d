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
