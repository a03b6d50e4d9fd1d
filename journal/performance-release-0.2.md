# Performance of release 0.2.0 on one machine

100 validators and all apps shared 32 virtual AMD EPYC cores without AVX-512 IFMA. The commits of each table ran alternately, three times each.
The targets are those of that time.

## Writes

`fece9b9` and the earlier `1341ecc` sign a header only after a quorum stores its blob and accepts its [intent](intents.md), so a block takes three round trips.
`43a83c5` takes one for `post_block`, and two for `post_blob` and then `post_state` ("two calls"). The commits also differ in other fixes.
Each run has a new network, with its data in memory. A run of 60 s includes the validators' full pass and the start of expiry, both after 40 s.

```sh
cargo build --release -p certda
TMPDIR=/dev/shm APPS=300 scripts/bench-local --duration 60s --timeout 10s --mode block    # two calls: --mode two-step
```

| | `43a83c5` | `fece9b9` | Target |
|---|---|---|---|
| **300 apps, `post_block`, 60 s** (T1): failed, of 18,000 | 0, 0, 0 | 7,071, 3,101, 1,666 | |
| p50, ms | 40, 39, 39 | 7,033, 2,867, 1,504 | |
| p99, ms | 76, 49, 49 | Timeout in all | 35: missed |
| Validator CPU, us a block (T6) | 678, 588, 590 | 1,693, 1,241, 1,076 | |
| Writer CPU, ms a block (T6) | 13.5, 12.6, 12.8 | 26.3, 21.2, 19.4 | 6: missed |
| **300 apps, two calls, 15 s:** failed, of 4,500 | 7, 0, 0 | 880, 656, 302 | |
| p50, ms | 2,740, 2,429, 1,865 | 4,117, 3,861, 3,535 | |
| p99, ms | 6,193, 4,899, 4,104 | Timeout in all | 60: missed |
| Validator CPU, us a block | 1,259, 1,170, 1,142 | 1,450, 1,388, 1,280 | |
| Writer CPU, ms a block | 21.0, 19.9, 19.9 | 26.0, 25.0, 23.1 | |

This load saturates the cores, so small differences between machines change the result. On a second machine, `fece9b9` failed 48, 39 and 29% of T1's writes,
in turn with 69, 47 and 41% for `1341ecc`. The next table is from a third, on which `1341ecc` failed 5 to 12%.

| | `43a83c5` | `1341ecc` |
|---|---|---|
| **300 apps, `post_block`, 15 s:** failed, of 4,500 | 0, 0, 0 | 0, 0, 0 |
| p50, ms | 43, 39, 38 | 795, 177, 156 |
| p99, ms | 445, 61, 55 | 2,128, 386, 399 |
| Validator CPU, us a block | 754, 586, 567 | 1,006, 852, 843 |
| Writer CPU, ms a block | 15.4, 13.2, 12.5 | 21.3, 21.2, 21.1 |
| **240 apps, `post_block`, 60 s:** failed, of 14,400 | 0, 0, 0 | 0, 0, 0 |
| p50, ms | 38, 38, 38 | 106, 114, 108 |
| p99, ms | 48, 47, 48 | 1,145, 2,400, 1,858 |
| Validator CPU, us a block | 570, 556, 564 | 911, 985, 937 |
| Writer CPU, ms a block | 12.5, 12.1, 12.3 | 20.5, 21.1, 20.6 |
| **60 apps, `post_block`, 15 s:** failed, of 900 | 0, 0, 0 | 0, 0, 0 |
| p50, ms | 10, 10, 9 | 81, 80, 81 |
| p99, ms | 39, 37, 37 | 121, 107, 119 |
| Validator CPU, us a block | 853, 859, 852 | 958, 921, 977 |
| Writer CPU, ms a block | 13.0, 13.2, 13.1 | 22.4, 21.2, 23.0 |
| **180 apps, two calls, 15 s:** failed, of 2,700 | 0, 0, 0 | 0, 0, 0 |
| p50, ms | 74, 74, 73 | 108, 107, 109 |
| p99, ms | 106, 104, 103 | 145, 150, 147 |
| Validator CPU, us a block | 975, 976, 955 | 1,118, 1,102, 1,143 |
| Writer CPU, ms a block | 19.3, 19.1, 18.7 | 23.9, 23.5, 24.7 |

Every other write was certified. CPU time is divided by the certified blocks, so it includes the work for failed writes.
These validators share cores, so their `limits.commit_interval` is 32 ms instead of the default 2 ms.

**Not measured on these commits:** the option of [one round trip](../experiments/single-round-trip/README.md), T1's 10 minutes, and the conditions below.

## Disk, outage and overload

These figures are of release `8c8d821` and of `4802086`, in which `post_block` takes one round trip. The disk is virtual, with ext4.

```sh
scripts/bench-local --duration 20s                                  # T1, T6
scripts/bench-local --duration 15s --mode two-step --timeout 10s    # two calls
export TMPDIR=/dev/shm
OUTAGE=4 FAULT_DELAY=3 REPORT=report.json scripts/bench-local --duration 30s    # T19
APPS=600 scripts/bench-local --duration 10s --timeout 5s            # T20
```

| | `8c8d821` | `4802086` | Target |
|---|---|---|---|
| T1, disk: p50, ms | 45, 44, 43 | 42, 42, 42 | |
| p99, ms | 1,925, 1,636, 330 | 1,039, 1,182, 1,066 | 35 (0.55x): missed |
| Two calls, disk: p99, ms | Timeout, timeout, 6,283 | 5,513, 6,087, 3,179 | 60: missed |
| Failed, of 4,500 | 2,122, 2,062, 0 | 0, 3, 0 | |
| T6, disk: validator CPU, us a block | 666, 636, 592 | 617, 616, 596 | 0.65x: missed at 0.97x |
| Writer CPU, ms a block | 14.3, 13.1, 12.5 | 13.4, 13.3, 12.7 | 6: missed |
| T19, memory: writes late, s | 20, 18, 17 | 14, 15, 14 | 7: missed |
| T20, memory, 600 apps: p99, ms | Timeout, timeout, 4,792 | Timeout in all | 200 with 900 apps: missed |
| Failed, of 6,000 | 525, 1,068, 11 | 514, 336, 667 | |

No write failed in these runs of T1 or T19. On the disk, every T1 run stalled after 14 to 16 s; in memory none did.

T19 counts from the start of a 4 s pause of 67 validators to the end of the last scheduled second whose p99 in the report's
`timeline` exceeds 200 ms.
