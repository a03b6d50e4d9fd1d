# Performance of release 0.1

Figures of commits up to the release, against the targets of that time. [docs/performance.md](../docs/performance.md) has the current ones.

## One machine

Validators, apps and readers share one machine and one disk. [Separate machines](#separate-machines) has the method and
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

The gateway's figures are in [gateway.md](gateway.md#latency-of-each-interface).

## Separate machines

The **nominal load** is 300 apps, each with its own key, log and connections, each posting one
incompressible 512 KiB block a second to 100 validators. Load is open loop, and latency runs from a
block's scheduled time to its certificate. Syncs, TLS, signature checks and the apps' write-ahead logs are
always on, and a sample of the blocks is read back and compared. The **floor** is the cryptography that a
validator cannot avoid for one block, timed in the same run on the idle machine.

Figures are for `post_block`. "Two calls" is `post_blob` and then `post_state`, whose targets are twice as high.

### Targets

| | Condition | Target | Measured | Met |
|---|---|---|---|---|
| T1 | Nominal, all on one 32-core machine | p99 100 ms for 10 min | 87 ms; 4,575 ms in the latest run, on a contended host. Two calls hold 200 apps, but not 300 | In one run of two; two calls no |
| T2 | Nominal, a machine each, LAN | p99 40 ms | 32, 25 and 25 ms. Two calls: 42 ms | Yes |
| T3 | Nominal, five regions | p99 quorum RTT + 50 ms | + 39, 41, 54, 55 and 104 ms. Two calls: twice the RTT + 71 to 84 ms | In two regions of five; two calls yes |
| T4 | 33 killed, paused or lying | No failure, twice the target p99 | No failed write. One machine: 57 to 133 ms. LAN: 41 ms, and 96 ms for invalid votes. Five regions: 216 to 497 ms | Yes, except for invalid votes on a LAN |
| T5 | All apps in the same 5 ms | p99 300 ms | 161 ms. Two calls: 263 ms | Yes |
| T6 | Validator CPU a block | 1.5x the floor | 1.7 to 1.9x on one machine, 4.4 to 4.9x on separate ones | No |
| T7 | 3,000 apps, 2-core validators | p99 500 ms | 900 apps: 73 ms. A backlog forms at 1,500 | No |
| T8 | Bytes sent and stored | 3.15x each | 3.09x of frame payload, 3.13 to 3.14x stored. Two calls: 3.11x and 3.154x | Yes; two calls store 0.004 too much |
| T9 | Reads at 5x the writes, 33 lying | Read p99 100 ms, writes within T4 | 37 ms; writes 36 ms | Yes |
| T10 | Replay | 300 MB/s a core, scaling | 356 to 478 MB/s on one core, about four times that on eight | On one core; scaling in part |
| T11 | Rebuilding a wiped validator | 20x ingest, 33 at once 8x; download 1.2x; writes within T4 | 14.6x and 4.5x; download 1.13x and 1.16x; write p99 44 and 130 ms | Download, and writes beside one rebuild |
| T12 | Repair traffic when healthy | 2% of ingest | 0.1 to 0.5% | Yes |
| T13 | Floods of 10x the nominal load | Others' p99 + 25 ms, none refused | None refused. Seven kinds add at most 24 ms in the worst second | Yes |
| T14 | 10 million blobs stored | 150 MiB, voting in 3 s | 44 MiB and 0.5 s. Up to 254 MiB in 30 minutes of faults | Yes, without faults |
| T15 | 4 to 250 validators, 0 B to 64 MiB | Validator CPU flat in n | 1,085, 892 and 907 us at 25, 100 and 250 | Yes |

The rest of this page is for separate machines. [One machine](#one-machine)
has T1, T6, T19 and T20. The [journal](performance-release-0.1.md#one-machine) has older figures for T8, T10, T15 and the codec.

### Hardware and method

Each validator had its own 2-core AMD EPYC virtual machine, and the apps ran on 20 machines of 4 cores.
The machines share hosts, so their speed differs by up to a factor of two, and their network is a tunnel that runs
on the same cores. Each figure is from **one run**, of commit `4a024ae` for the five regions and the invalid votes, and otherwise of
`9706311`. Rows marked † are of `6f9fc02`, with 30 load hosts and the data on loop devices, whose
[syncs are slower](tail-latency.md).

```sh
certda network generate --hosts hosts.txt --apps 300 --retention 10m --dir net    # then copy net to each host
scripts/hosts/validator create net INDEX /data                                    # on each validator host
scripts/hosts/load net HOST_INDEX 15 /data out.json --duration 20s                # on each load host, at once
certda bench merge out-*.json
```

The tables give the options of `scripts/hosts/load`. Faults are `scripts/hosts/validator kill`, `pause` or
`wipe` on every third validator, or `certda-testkit validator --behavior`.

### Latency on a LAN

The MTU was 60,000 bytes. No write or read failed.

| Condition | Options | p50, ms | p99, ms |
|---|---|---|---|
| Healthy, three runs | `--duration 20s` | 15, 14, 14 | 32, 25, 25 |
| Two calls | `--duration 20s --mode two-step` | 25 | 42 |
| 33 killed, back and repairing, then paused | `--duration 100s` | 18 | 41; 67 in the worst second |
| 33 send invalid votes from second 1 | `--duration 60s` | 20 | 96; 181 in the worst second |
| The same from the start, two calls | `--duration 15s --mode two-step` | 35 | 134 |
| 33 with mixed lies from second 1, some flooding repair † | `--duration 30s` | 16 | 41 |
| The same, two calls † | `--duration 20s --mode two-step` | 28 | 54 |
| All apps in the same 5 ms † | `--burst 5ms` | 114 | 161 |
| The same, two calls † | `--mode two-step --burst 5ms` | 206 | 263 |
| Uneven rates and sizes † | `--zipf --rate 0.3 --size 0B..16MiB` | 15 | 294 |
| Writes beside 1,480 reads a second, half of them of hot blobs, with 33 serving corrupt fragments † | `--read-rate 50` | 19 | 36 |
| Those reads † | | 16 | 37 |

![Latency through the failure of 33 validators](release-0.1-plots/latency-through-failure.svg)

With 33 out, a write waits for the slowest of the other 67 machines. Each app needs about 50 ms of CPU, once, to find 33 invalid
votes, and in that run the search had only one thread: 166 of that run's 180 slowest quorums came in the two seconds after the lies began. A healthy validator used 1.2 ms of CPU a block, against
a floor of 0.25 to 0.27 ms on the load hosts, and 1.6 ms with two calls. Its memory was at most 55 MiB, and 166 MiB beside the mixed lies †.

### Five regions

Five sites, each with 20 validators and 4 load hosts, at MTU 1500. Round trips between sites are 60, 80, 110,
120, 140, 170, 170, 190, 230 and 230 ms. The quorum RTT is an app's round trip to its 67th-nearest responsive validator.
Cells are p50 / p99 in ms. No write failed.

| Quorum RTT | Healthy, 40 s | 1% loss each way, 30 s † | Two calls, 20 s † | Quorum RTT without 33 | 33 killed at second 2, 30 s | 33 send invalid votes from second 2, 30 s |
|---|---|---|---|---|---|---|
| 120 | 137 / 159 | 148 / 177 | 279 / 316 | 170 | 197 / 216 | 226 / 355 |
| 140 | 161 / 195 | 170 / 190 | 319 / 351 | 170 | 197 / 236 | 245 / 415 |
| 190 | 211 / 231 | 224 / 247 | 422 / 460 | 230 | 257 / 280 | 291 / 410 |
| 190 | 227 / 294 | 224 / 264 | 421 / 454 | 230 | 265 / 314 | 315 / 466 |
| 230 | 259 / 284 | 264 / 282 | 504 / 544 | 230 | 269 / 318 | 319 / 497 |

The fastest load host of each site had a healthy p99 of 31 to 43 ms above the quorum RTT; slow load hosts cause the misses. In the last
column the 33 were also repairing what they had missed while killed. T4 counts them as unresponsive; against the healthy quorum RTT,
the first two sites would miss it by 15 and 35 ms.

### Load beyond nominal

![Latency against load](release-0.1-plots/latency-against-load.svg)

| Blocks a second offered, for 15 s | Certified within 5 s | p99 | Validator CPU a certified block |
|---|---|---|---|
| 900 | All | 73 ms | 0.80 ms |
| 1,500, with `--timeout 5s` | All, with a growing backlog | 4.8 s | 0.80 ms |
| 2,100, with `--timeout 5s` | 47% | Timeout | |
| 3,000, for 25 s † | 14% | Timeout | 2.5 ms |

The network breaks between 900 and 1,500 blocks a second. The limit is the CPU of the 67th-fastest
validator, of which the tunnel takes about a third. Past it, validators shed votes, calls end with
retryable errors, and throughput falls, because calls that time out have still used CPU. At 3,000, 188 read-backs timed out too,
and memory reached 261 MiB. About 20 s later, nominal load had a p99 of 37 ms.

### Floods

Half of the load hosts ran `certda-testkit flood --connections 4` with one app's key, at a `--rate` that offers each validator
3,000 requests a second, while the others offered the nominal load. No write failed, and memory stayed below 100 MiB.

| `--kind` | Other apps' p99 in each second, ms |
|---|---|
| No flood † | 28 to 35 |
| `bytes`, `requests`, `certificates`, 9 s each † | 29 to 49 |
| `slow-reads`, `connections` (at a tenth of the rate), `half-frames`, 9 s each † | 26 to 52 |
| Just before and after the next row | 23 to 39, with a median of 28 |
| `reads`, 22 s | 25 to 50 |

Validators throttle a read flood through TCP, so most of its requests timed out at the sender. Its requests name many blobs each. A flood of
requests for one blob each has not been measured on separate machines.

### Repair

Validators were wiped under nominal load, and restored 65,000 to 89,000 blobs each. Ingest is 300 fragments a
second. The rate is the median validator's, until 90% were restored. [journal/repair.md](repair.md) has the roofline,
and the versions of the rows with older code.

| Lost | Fragments a second, each | Times ingest | Own download | Write p99, ms |
|---|---|---|---|---|
| 1, on 8 cores | 4,380 | 14.6 | 1.13x | 44 |
| 10, on older code | 1,740 | 5.8 | 1.11x | 52 |
| 11, beside 22 Byzantine peers, on older code | 1,330 | 4.4 | 1.13x | 64 |
| 33 | 1,360 | 4.5 | 1.16x | 130 |
| 1 with `plain_repair`, on older code | 56 | 0.19 | 45x | 28 to 45 in each second |

For one validator the other validators' CPU sets the rate, and at 14.6 times ingest 14 days take 23 hours. A recovering validator with
2 cores takes at most about 1,500 fragments a second. The [promise check](promise-check-results.md#recovery-from-a-lost-disk) has recovery times.
In a healthy network, validators received 0.004 to 0.014 bytes from each other for each byte of payload, and 0.26 in the first
20 s of a new network.

### History

`scripts/bench-history DIRECTORY BLOB_COUNT` gives one validator a long synthetic history and 300 nominal-size
fragments a second. Three runs of 20 s each, on a 32-core machine that had other work:

| Blobs stored | Peak memory, MiB | From `kill -9` and start to voting, s | Index |
|---|---|---|---|
| 1 million, on older code | 39, 41, 44 | 0.69, 0.36, 0.90 | 163 MB |
| 10 million, on `4a024ae` | 44, 44, 44 | 0.43, 0.46, 0.50 | 1.6 GB |
| 363 million, extrapolated | Not measured | Not measured; a start replays only the log's tail | 59 GB |

That network has 4 validators. The index sizes were measured before its compression.
