# Performance of earlier commits

Tables that the [performance page](../docs/performance.md) once had. Their targets are those of that time.

## Before release 0.3.0, on one machine

100 validators and 300 apps share one machine with 32 virtual cores, and keep their data in memory. Each app posts one 512 KiB block a second.
Release 0.2.0, `3396b40`, and `7102c09` ran alternately, three times each, and every run is shown. Each run has a new network.
A failed write counts with the timeout of 10 s as its latency. No read-back failed.

```sh
cargo build --release -p certda
export TMPDIR=/dev/shm
scripts/bench-local --duration 45s --timeout 10s                    # post_block
scripts/bench-local --duration 15s --timeout 10s --mode two-step    # post_blob, then post_state ("two calls")
```

A run of 45 s includes the validators' checks after their start and the beginning of expiry, both after 40 s.
CPU time is divided by the certified blocks, so it includes the work for failed writes.
The CPU is an AMD EPYC without AVX-512 IFMA. Other tenants of its host delayed the first run of each commit.

| | `3396b40` | `7102c09` | Target |
|---|---|---|---|
| **`post_block`, 45 s:** failed, of 13,500 | 7,317, 3,175, 2,869 | 0, 0, 0 | 0 |
| p50, ms | Timeout, 5,644, 5,448 | 39, 38, 38 | |
| p99, ms | Timeout in all | 81, 78, 60 | 60: missed twice |
| Validator CPU, us a block | 2,335, 1,375, 1,358 | 565, 592, 574 | |
| Writer CPU, ms a block | 36.8, 23.4, 23.9 | 14.5, 14.9, 14.4 | |
| **Two calls, 15 s:** failed, of 4,500 | 1,213, 1,010, 671 | 0, 0, 0 | 0 |
| p50, ms | 4,923, 4,354, 3,901 | 45, 47, 43 | |
| p99, ms | Timeout in all | 235, 206, 201 | 250 |
| Validator CPU, us a block | 1,616, 1,493, 1,370 | 629, 635, 624 | |
| Writer CPU, ms a block | 28.7, 26.8, 25.6 | 18.0, 18.4, 17.0 | |

Validators wait for [fuller batches](../docs/architecture.md#batches) only once the CPUs are over 60% busy, so these CPU times are higher than those near the capacity.
In full batches, a `post_block` [costs a validator about 400 us](request-path.md#on-an-idle-machine-with-the-early-wait).

Validators receive 3.12 bytes for each byte of a block, or 3.13 with two calls. They store about 3.25, which misses the target of 3.2.

**With epochs and streams,** `d045646` ran in turn with `39248ae`, which precedes them, and no write failed. Its `post_block` had a p50 of 35 to 38 ms and a p99 of 49, 52 and 49 ms, against 711, 63 and 54.
Two calls had 36 to 45 ms and 158, 121 and 73 ms, against 134, 226 and 171. A `post_block` cost a validator 559 to 588 us, against 571 to 627.

**A change of the epoch.** With `AMENDMENT='replace 99'`, `26c78cf` replaced a validator at second 10 of three runs of 30 s, and no write failed. The slowest write took 4,334, 1,645 and 469 ms, against a target of 1 s.
The runs just before them, without the change, had 2,368, 466 and 143 ms: other tenants kept the cores waiting for 432, 273 and 53 s in those pairs.

**Not measured:** a CPU with IFMA, runs of 10 minutes, data on a disk, faults, an outage, and more than 300 apps.
The [journal](performance-release-0.2.md) has earlier releases' figures for a disk, an outage and 600 apps. On a disk, every run then stalled after about 15 s.

## Before release 0.2.0, on separate machines

In these commits `post_block` takes [one round trip](../experiments/single-round-trip/README.md), and two calls take two. Each validator had its own AMD EPYC virtual machine, and the apps ran on 15 machines of 8 cores.

### 100 validators of 2 cores

Each figure is one run, of 20 s at nominal load and of 15 s with `--timeout 5s` above it. A sample of the blocks is read back and compared.

| Condition | `8c8d821` | `22bf9e7` | Target |
|---|---|---|---|
| T2, nominal: p50, ms | 15, 15, 16 | 14, 15, 15 | |
| p99, ms | 35, 73, 58 | 54, 32, 77 | 20 (0.5x): **missed** at 0.93x |
| Validator CPU, us a block | 1,180, 1,177, 1,175 | 1,042, 1,041, 1,044 | |
| Writer CPU, ms a block | 14.7, 15.0, 15.4 | 13.4, 13.6, 14.1 | |
| `--mode two-step`: p50 / p99, ms | 27 / 154 | 25 / 46 | p99 40: **missed** |
| T4, 33 killed: p50 / p99, ms | 19 / 38 | 19 / 41 | p99 40: **missed** |
| T4, 33 paused: p50 / p99, ms | | 18 / 36 | p99 40: met |
| T5, `--burst 5ms`: p50 / p99, ms | 112 / 242 | 107 / 259 | p99 100: **missed** |
| T7, 900 apps: p50 / p99, ms | 23 / 136 | 20 / 136 | |
| 1,500 apps: failed, of 22,500 | 4,395 | 350 | 3,000 apps, none failed: **missed** |

No write failed with 900 apps or fewer. The p99 varies more between runs than between the commits.

### 4 validators

Except for the column of `8c8d821`, these runs are of builds shortly before `22bf9e7`. The [journal](load-signal.md) has their profiles.

**T16, overload.** 1,500 apps offer 4 KiB blocks to validators of 2 cores for 60 s, with `--timeout 10s`. Each figure is one run.

| Blocks a second offered | `8c8d821`: certified in all | Before `22bf9e7`: certified in all |
|---|---|---|
| 6,000 | 153,267 | Not measured |
| 12,000, `--zipf` | Not measured | 193,512 |
| 30,000 | 152,833 | 216,869 |
| 3,000, two calls | Not measured | 107,875 |
| 15,000, two calls | 127 | 106,026 |

Goodput does not collapse in either flow. The target, 90% of the peak until the backlog is gone, is not shown: the peak of that build was not measured, and single seconds fall below half of the mean.

**T17, one distant app.** The SDK posts 100 blocks of 16 KiB a second for 60 s, over a round trip of 150 ms. No write failed. The gateway was not measured.

| Before `22bf9e7` | p50, ms | p99, ms | Target |
|---|---|---|---|
| One call, three runs | 156, 156, 156 | 238, 240, 230 | p99 200: **missed** |
| Two calls, one run | 309 | 443 | p99 400: **missed** |

**T18, large validators.** With 8 cores each and 3,000 apps, they certify about 12,500 blocks of 4 KiB a second, in one run before `22bf9e7`. The target of 20,000 is **missed**.
