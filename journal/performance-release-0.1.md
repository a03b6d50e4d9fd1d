# Performance of release 0.1

Figures of commits up to the release, against the targets of that time. [docs/performance.md](../docs/performance.md) has the current ones.

## One machine

Validators, apps and readers share one machine and one disk. [performance.md](../docs/performance.md) has the method and
the list of targets. A failed write counts with the 30 s timeout as its latency. No read returned a wrong answer.

| Machine | Cores | Disk |
|---|---|---|
| A | 32 virtual AMD EPYC cores with AVX-512 | ext4 on a virtual disk that sustains the load's 670 MB/s |
| B | The same without AVX-512 | The same, but it falls to about 440 MB/s for seconds at a time, with a plain writer too |

Their hosts had other tenants. Unless a section says otherwise, each row is one run on machine A: of commit `2436f1f` up to
[Growth](#growth), and of `6f9fc02` from there on.
**Machine B's disk does not hold nominal load for more than about 30 s.** [journal/write-path.md](write-path.md)
has that measurement, the roofline and the profile.

### Nominal load

```sh
cargo build --release -p certda -p certda-testkit
scripts/bench-local --duration 600s      # 100 validators, 300 apps, 512 KiB a second each
APPS=200 scripts/bench-local --duration 60s --mode two-step
```

| Mode, apps | Duration, s | Failed | p50, ms | p99, ms | Validator, us a block | Client, ms a block |
|---|---|---|---|---|---|---|
| Block, 300 | 600 | 0 of 180,000 | 44 | 87; 151 in the worst second | 611 | 13.3 |
| The same, commit `171dacc` | 600 | 0 of 180,000 | 71 | 4,575; 6,160 in the worst second | 662 | 14.8 |
| Two calls, 200 | 60 | 0 | 73 | 90 | 912 | 20.6 |
| Two calls, 300 | 120 | 14,497 of 36,000 | 24,183 | Timeout | 1,664 | 28.9 |

The block flow takes about 70% of the cores. The floor was 332 us, so a validator used 1.8 times the floor. With all cores busy, the same
cryptography takes 350 to 520 us.

**The run of `171dacc` missed T1.** In its last two minutes the host took up to 30% of the CPU time, and a backlog formed. The floor was 417 us.
The earlier minutes were slower than the target too: from the second to the eighth, the median second had a p99 of 81 to 148 ms.

Two calls at 300 apps take all the cores. Once a backlog forms there, throughput falls to about 60%.

#### Against the tag `baseline`

Alternately, three runs each, on machine B.

| Load | Code | p50, ms | p99, ms | Validator, us a block |
|---|---|---|---|---|
| Block, 300 apps, 15 s | `baseline` | 200, 956, 46 | 995, 1,221, 115 | 910, 941, 788 |
| | `171dacc` | 45, 43, 43 | 72, 76, 65 | 635, 615, 611 |
| Two calls, 200 apps, 10 s | `baseline` | 1,544, 927, 210 | 2,904, 1,468, 562 | 1,816, 1,461, 1,375 |
| | `171dacc` | 84, 81, 81 | 124, 112, 114 | 998, 980, 979 |

The floor there was about 350 us. `baseline` had a backlog in all runs but one. The client took 12.6 to 13.9 ms of CPU a block with either.
In another series of `171dacc`, the p99 was 68 ms on an idle host, and 3,863 and 78 ms while the host withheld over 100 CPU seconds from the run.

### 33 of 100 validators fail

```sh
FAULT=kill FAULT_DELAY=5 scripts/bench-local --duration 60s     # or pause, or invalid-votes
```

| Fault | From second | Duration, s | Failed | p50, ms | p99, ms | p99 in the worst second, ms |
|---|---|---|---|---|---|---|
| Killed | 5 | 60 | 0 | 49 | 64 | 118 |
| Paused | 5 | 60 | 0 | 47 | 57 | 69 |
| Invalid votes | 10 | 600 | 0 | 59 | 133 | 709 |

Each app needs about 55 ms of CPU, once, to find 33 invalid votes, and spreads it over idle cores. With 30 apps for 8 s, that write sets
the p99: 41 to 45 ms, or 72 to 103 ms on a contended host. For 300 apps on one machine that starts a backlog of a few
seconds, which is under 1% of a 600 s run. Runs of 20 s on machine B had a p99 of 1.4 s.

#### After an outage

```sh
TMPDIR=/dev/shm FAULT=slow FAULT_DELAY=2 OUTAGE=4 scripts/bench-local --duration 22s --size 64KiB
```

Three runs of `f218b1e` on an idle 32-core machine. After 67 validators have paused for 4 s, writes are late for 14 to 15 s. If the other 33
delay each answer by up to 4 s, they are late for 19 to 20 s, and the p99 is 6.3 to 6.4 s.

### Growth

```sh
export NETWORK_OPTIONS='--quota 1GiB --request-quota 1000'
VALIDATORS=250 APPS=70 COMMIT_INTERVAL=32ms scripts/bench-local --duration 8s --read-back 0
APPS=4 scripts/bench-local --duration 4s --size 16MiB --rate 4 --read-back 0    # 64 MiB: APPS=2, 6 s, rate 1
```

| Validators, 512 KiB | p50, ms | p99, ms | Validator, us | Client, ms | Sent, x | Stored, x |
|---|---|---|---|---|---|---|
| 4 | 45 | 63 | 1,816 | 6.2 | 2.005 | 2.007 |
| 25 | 27 | 38 | 1,085 | 8.0 | 2.815 | 2.821 |
| 100 | 28 | 38 | 892 | 12.3 | 3.095 | 3.121 |
| 250 | 37 | 113 | 907 | 24.7 | 3.400 | 3.464 |

With 4 validators each has 8 worker threads, and a fragment is 256 KiB.

| Size, 100 validators | p50, ms | Maximum, ms | Validator, ms | Client, ms | Sent, x |
|---|---|---|---|---|---|
| 0 B | 10 | 32 | 2.0 | 13 | |
| 64 KiB | 14 | 19 | 2.1 | 14 | 4.24 |
| 512 KiB | 14 | 20 | 2.1 | 15 | 3.09 |
| 4 MiB | 30 | 83 | 2.3 | 29 | 2.96 |
| 16 MiB | 209 | 455 | 4.0 | 102 | 2.95 |
| 64 MiB | 542 | 1,107 | 16.3 | 513 | 2.94 |

At 16 blocks a second, few blocks share a commit or a certificate batch, so each costs a validator more. The machine was
slower during the last two rows, with floors of 614 and 882 us.

### Bytes

With the options above and `--duration 20s`, validators received 3.092 bytes and stored 3.126 for each byte of payload. With the
script's 40 s retention they stored 3.138. Two calls send 3.107, and stored 3.154 with that retention. Received bytes are frame
payloads. Frame headers, TLS records and the votes add about 0.04 by calculation, and TCP/IP headers are not counted.

### Replay

`taskset -c CORES certda audit replay`, in MB/s with start-up, three runs each, for blocks of 512 KiB on 100 validators. The machine
had other work. A block takes 34 disk reads, so one disk for all validators limits the rate. The first three rows keep the validators'
data in memory, in place of a disk each. [journal/reads.md](reads.md) has the roofline and the worse runs.

| History | 1 core | 2 | 4 | 8 |
|---|---|---|---|---|
| 33 apps of 200 blocks | 447, 478, 356 | 606, 776, 776 | 987, 1,032, 1,153 | 1,176, 1,641, 1,744 |
| One app of 4,000 blocks | 401, 470, 417 | 609, 705, 742 | 771, 944, 981 | 1,313, 1,532, 1,538 |
| Uneven apps, 10,402 blocks | 378, 427, 376 | 656, 696, 714 | 910, 1,079, 1,064 | 1,616, 1,625, 1,913 |
| 4,800 blocks on the one disk | 375, 290, 393 | 305, 483, 580 | 278, 295, 569 | 523, 504, 555 |

### Codec

`cargo run --release` in `experiments/codec-comparison`: 512 KiB, 34 of 100, one core, the median of seven
alternating rounds in us. Three runs, at the same time on different cores.

| | certda | commonware-coding, SHA-256 | commonware-coding, BLAKE3 |
|---|---|---|---|
| Encode | 572, 553, 518 | 762, 747, 707 | 1,238, 1,220, 1,155 |
| Systematic read | 634, 598, 569 | 871, 890, 796 | 1,412, 1,389, 1,219 |
| Parity read | 886, 836, 792 | 1,623, 1,821, 1,536 | 2,177, 2,384, 1,795 |

The gateway's figures are in [gateway.md](../docs/gateway.md#performance).
