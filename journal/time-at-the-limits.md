# Where the time goes at the limits

Questions that only separate machines answer, since on one machine the validators share their cores and no queue is in a network:

1. Which phase takes the time with 33 validators killed, paused or wiped, in a burst of all apps, and at three times the capacity?
2. What limits apps with separate connections to about 800 blocks a second: the validators, the load hosts' packet rate, or lost packets?
3. Do CUBIC, a shorter retransmission timeout, a longer wait for the fast quorum, a longer reconnection backoff, or ignoring stolen CPU time change any of these?
4. What does the [removal of the padding](bugs/padding-sustains-link-collapse.md) cost on a distant link with an MTU of 1,500 bytes? This machine's kernel cannot delay packets exactly.

**Answer.** With 33 validators out, each of three round trips waits for the slowest survivor, and the hosts' other tenants decide how slow that is. Beside a rebuild, the survivors' network path is the queue.
A burst and an overload queue in the load hosts' tunnel, whose one thread is saturated near 750 blocks a second in all. Only fewer packets help there, and the confirmation is the one request that can be left out.

## Setup

That of the [earlier tables](where-the-time-goes.md#setup): 100 validators on virtual machines of 2 cores, 300 apps on 15 of 8 cores, AMD EPYC with IFMA, a tunnel with an MTU of 60,000 bytes, and a timeout of 5 s.
Each run has a new network. Faults begin at second 3 of 12, and hit the last 33 validators. Data is on the virtual disks, or in memory above the nominal load.

## Before the changes

The build is `fbe1d48d` without padding and without LTO. Each column is one traced run. Cells are the typical write and the slowest 1%, in ms. The results of one load host were too large to fetch, except in the wiped run.

| Step | Nominal | 33 killed | 33 paused | 33 wiped | Same 5 ms | 2,400 apps |
|---|---|---|---|---|---|---|
| Queueing in the writer | 1 / 3 | 1 / 2 | 1 / 2 | 1 / 1 | 7 / 4 | 622 / 601 |
| Encoding, signing, verification and return | 3 / 20 | 4 / 5 | 4 / 7 | 3 / 3 | 4 / 3 | 5 / 10 |
| Prepare, to the quorum | 12 / 106 | 49 / 218 | 33 / 110 | 10 / 153 | 122 / 115 | 494 / 1,062 |
| Waiting for the fast quorum, and confirming | 10 / 70 | 42 / 198 | 32 / 83 | 9 / 171 | 78 / 67 | 593 / 1,465 |
| Vote, to the quorum | 10 / 84 | 42 / 183 | 33 / 87 | 8 / 169 | 101 / 495 | 906 / 1,843 |
| **Total** | **37 / 282** | **138 / 605** | **103 / 290** | **32 / 497** | **311 / 683** | **2,620 / 4,981** |
| Prepare: half of the validators have answered | 11 / 93 | 15 / 37 | 13 / 48 | 7 / 25 | 113 / 107 | 224 / 694 |
| 90% have | 20 / 156 | | | 14 / | 144 / 131 | 1,616 / 2,787 |
| The last has | 59 / 254 | 54 / 220 | 34 / 110 | 18 / 153 | 216 / 181 | 2,312 / 4,869 |
| A request inside the median validator | | 2.5 | 2.2 | | 2.9 | 14 |
| Inside the slowest one | | 17 | 14 | | 23 | 595 |
| The median validator's idle cores, of 2 | | 1.0 | 1.0 | 1.0 | 1.2 | 0.5 |
| A load host's tunnel thread, cores | 0.47 | 0.41 | 0.43 | 0.24 | 0.45 | 1.00 |
| Packets that a load host drops, a second | 0 | 0 | 0 | 0 | 1,255 | 5,119 |
| Failed | 0 | 0 | 0 | 0 | 0 | 90% |
| **The limit** | 16 | 16 | 16 | 16 | 160 to 320 | |

The limit of 16 ms is [three round trips and commits](where-the-time-goes.md#the-limit). That of the burst is the tunnel thread's CPU time for a load host's 20 blocks without confirmations: 320 ms for the last, and half of that for a typical one.
The last column has only certified writes. The wiped run's figures cover the 80 s after the restart.

**Why the last ones were last.**

- **Killed and paused:** slower machines. Four survivors with 0.4 to 0.6 cores stolen were last in half of the round trips or more. A request spent 10 to 17 ms in them, because their stolen time counted as utilization, and so turned on the [wait between batches](request-path.md#the-interval-between-batches).
- **Wiped:** more work. The 33 restored 13,500 blobs each in about 20 s, and voted after 42 s, which is their fence. For those 20 s the median write took 200 to 300 ms.
  Half of the validators still answered in 25 ms, and the slowest repairer in 150 to 170 ms.
- **The burst:** waiting in the load host's own queue. Even the first answer takes 87 ms. 81% of the typical writes send a confirmation, which then mostly loses to the fast quorum. The slowest writes have lost packets.
- **2,400 apps:** the same queue. Fewer than 50 blocks a second were certified in seconds 2 to 9, and validators received 10 bytes for each certified one.

## Single changes

One run each, against the run of the unchanged build in the same minutes. Cells are p50 / p99 in ms.

| Change | Case | Unchanged | Changed | Decision |
|---|---|---|---|---|
| Stolen time is not utilization | 33 paused, starved hosts | 103 / 266 | 72 / 253 | Adopted. The experiment counted it as idle, and the product leaves it out |
| | Nominal, quiet hosts | 24 / 47 | 24 / 49 | |
| Reconnecting after 8 s instead of 1 s | 33 killed, starved hosts | 138 / 562 | 89 / 227 | |
| | The same with both changes, quiet hosts | 33 / 96 | 33 / 101 | Rejected. It saves a writer 2 ms of CPU time, and delays the use of a returned validator |
| A least retransmission timeout of 20 ms | 33 paused | 103 / 266 | 104 / 276 | Rejected: nothing is lost at this load |
| CUBIC instead of BBR | Burst | 311 / 648 | 284 / 592 | Rejected. The unchanged run was traced, which costs CPU time |
| | 1,005 apps, certified | 7,465 | 7,901 | |
| `--fast-quorum 67` | Burst | 311 / 648 | 232 / 496 | A bound for any wait |
| Always waiting for the fast quorum | Burst | 311 / 648 | 246 / 458 | It saves 29% of the tunnel's time |
| | 1,005 apps, certified | 7,465 | 8,722 | |

**Wrong guess:** that the reconnections to killed validators caused their p99 of 562 ms. The first pair of runs seemed to confirm it. Ten minutes later the hosts were quiet, and the unchanged build had 96 ms.
So one pair of runs on these machines shows nothing about the tail, and the gain from the stolen time rests on the time inside the slowest validators more than on its pair.

**Not built:** suppressing TCP's pure acknowledgements, which are 2.4 of a block's 7.4 packets on a connection. At an MTU of 1,500 bytes a fragment is acknowledged at once in any case, so it would only help this setup.

## One machine's capacity

25 validators and 520 apps with blocks of 136 KiB shared 8 cores without IFMA. A block cost a validator 311 us, against 133 for its cryptography. The shares are of all samples, of which 20% were idle.

| Validators | 53% | Writers | 28% |
|---|--:|---|--:|
| Signing votes | 10.0 | Sending | 6.1 |
| Commits, mostly new pages of the file system in memory | 6.6 | Receiving | 3.5 |
| Sending | 4.9 | Verifying votes | 2.4 |
| The apps' signatures | 3.6 | Encoding | 1.0 |
| Certificates | 2.8 | | |
| The index | 2.3 | | |

No other item has 2%. A capacity of 1.35 times would take a quarter off all of this, so nothing was tried here.

## One shared disk

With 100 validators on one virtual disk, writes stall after about 16 s at nominal load. Simultaneous checkpoints were suspected. `4991db9` and `d0640d8b` ran in turn on an idle machine with 32 cores, for 30 s each.
After each run, 100 `dd` processes wrote to the same disk for 18 s, with `oflag=direct,dsync`. One run of `4991db9` did not start its load.

| | MB/s at first | When the rate fell | MB/s then |
|---|--:|---|--:|
| The validators, three runs on a quiet host | 600 | After 16 s, or about 10 GB | 405 to 571 |
| The validators, two runs on a busy host | 600 | After 4 and 7 s | 222 to 463 |
| `dd`, four runs | 700 to 840 | After 12 s, or about 9 GB | 297 to 621 |
| `dd`, two runs | 700 to 820 | Hardly | 642 to 706 |

The disk slows down after the same amount without certda, and the validators' writes then wait up to 115 ms each in it. So the disk explains the stall, although a checkpoint falls into the same seconds.
The validators write 600 MB/s to store 490, since each commit writes its last 4 KiB again. That is inherent in syncing a part of a block, and shrinks as batches grow.

## After the changes

The question for these runs: do the [queue reports](queue-reports.md) and the changes to repair hold at the full size, where the queue is in the network, in turn with release 0.3.0?

### In turn with 0.3.0, on separate machines

`4991db9` and `f3ce2aaf` ran in turn, three times each, on other machines than the tables above. These were about twice as fast, had almost no stolen time, and became slower from the first round to the third.
Only the overload had failed writes, and no read returned wrong bytes. The wipes are at second 30, with the restart at 35.

| Case | 0.3.0 | `f3ce2aaf` | Ratio of the medians | Target |
|---|---|---|--:|--:|
| 33 killed: p99, ms | 43, 74, 66 | 263, 47, 54 | 0.82 | 0.5 |
| 33 paused | 63, 93, 91 | 46, 52, 96 | 0.57 | 0.5 |
| 33 wiped, over 58 s | 143, 197, 247 | 142, 183, 204 | 0.93 | 0.3 |
| The worst second's p99 | 254, 283, 326 | 176, 253, 258 | | |
| Seconds from the restart to 9,000 blobs, at the median | 8.2, 8.9, 9.1 | 7.4, 6.8, 7.7 | 0.83 | |
| Peers' bytes for each byte of payload | 2.3, 2.7, 3.0 | 3.0, 3.3, 3.4 | 1.21 | |
| One wiped: seconds to 9,000 blobs | 3.9, 3.7, 4.0 | 3.6, 3.2, 4.4 | 0.92 | |
| The same 5 ms: p99, ms | 290, 335, 371 | 382, 387, 397 | 1.16 | 0.5 |
| 2,400 apps for 20 s: certified, of 48,000 | 22,032; 21,386; 15,658 on 14 hosts | 29,245; 25,768; 19,725 | 1.2 | 2 |
| The worst second, by scheduled time | 276, 283, 180 | 628, 656, 310 | | |
| The last 5 s, blocks a second | 1,185; 1,203; 981 on 14 hosts | 1,543; 1,439; 1,203 | 1.2 | |
| Failed read-backs | 0, 0, 8 | 0, 16, 23 | | |

9,000 blobs are 30 s of the ingest, so the rebuilds ran at 8.3 and 4.1 times the ingest, against 7.7 and 3.4. A history this short includes the start-up, so those rates do not compare with the earlier 10.5 and 4.4.
`a3bf0e00`, which adds the probe of a requester's link, ran once afterwards, without LTO. Its peers' bytes were 3.7 with 33 wiped, and unchanged with one. It needed 10.5 and 6.1 s, at a third more CPU time a block, so those times do not compare.
The 263 ms of the first kill were not examined. The failed read-backs were timeouts, or had too few fragments at their timeout.

### The table after the changes

One traced run each, at the end of that series. Traced requests carry no queue report, so the last column shows only the pacing by latency. Cells are the typical write and the slowest 1%, in ms.

| Step | 33 killed | 33 wiped, first 15 s | Same 5 ms | 2,400 apps |
|---|---|---|---|---|
| Queueing in the writer | 1 / 1 | 1 / 1 | 4 / 3 | 1,355 / 147 |
| Encoding, signing, verification and return | 2 / 3 | 2 / 2 | 2 / 2 | 2 / 4 |
| Prepare, to the quorum | 9 / 27 | 8 / 95 | 85 / 72 | 493 / 1,555 |
| Waiting for the fast quorum, and confirming | 8 / 26 | 5 / 92 | 50 / 28 | 487 / 1,762 |
| Vote, to the quorum | 8 / 38 | 6 / 89 | 59 / 403 | 526 / 1,467 |
| **Total** | **28 / 95** | **22 / 279** | **200 / 509** | **2,863 / 4,935** |
| Prepare: half of the validators have answered | 7 / 8 | 7 / 20 | 76 / 67 | 207 / 1,089 |
| 90% have | | 9 / | 103 / 83 | 1,242 / 3,044 |
| The last has | 11 / 27 | 12 / 95 | 144 / 100 | 1,981 / 4,631 |
| A request inside the median validator; the slowest | 1.0; 2.8 | 2.4; 12 | 1.6; 6.6 | 2.5; 244 |
| The median validator's idle cores, of 2 | 1.4 | 0.8 | 1.5 | 0.8 |
| A load host's tunnel thread, cores | 0.26 | | 0.25 | 1.00 |
| Packets that a load host drops, a second | 0 | 0 | 361 | 4,429 |
| Failed | 0 | 0 | 0 | 64% |

The wiped run's typical write precedes the wipe or follows the rebuild. Its slowest ones are those during the rebuild.

### In turn with 0.3.0, on one machine

100 validators shared 32 idle AMD EPYC cores without IFMA, with the data in memory. The first four rows are of `4c450917`, and the others of `a5989f82`.
Other tenants kept the cores waiting for 52, 39 and 2 s in 0.3.0's first series and for 8, 21 and 3 s in the other. In the second series those were 432, 77 and 2 s, and 233, 22 and 1 s.

| Case | 0.3.0 | After the changes |
|---|---|---|
| Nominal, 45 s: p50 / p99, ms | 39 / 62, 37 / 81, 35 / 49 | 38 / 52, 40 / 60, 37 / 49 |
| A validator's CPU time, us a block | 571, 561, 558 | 578, 577, 574 |
| Two calls, 15 s: p50 / p99, ms | 46 / 85, 48 / 85, 42 / 74 | 47 / 81, 46 / 83, 46 / 70 |
| 600 apps, 12 s: failed, of 7,200 | 974, 338, 34 | 15, 0, 16 |
| 750 apps, 15 s: certified a second | 404, 479, 530 | 561, 595, 656 |
| 67 validators pause for 4 s: failed, of 6,600 | 590, 418, 275 | 14, 1, 0 |
| 1,200 blocks a second for 25 s: certified a second | 470, 512, 604 | 561, 605, 678 |
| The worst second, by scheduled time | 206, 255, 283 | 90, 132, 145 |
| Failed read-backs in the last two cases | 1, 1, 0 | 2, 0, 2 |

### What stands in the way

- **33 killed or paused.** On quiet hosts the typical write is within twice its limit. The p99 is the slowest of 67 machines in each of three round trips, mostly in the second of the fault. Fewer round trips need a lower `fast_quorum`.
- **33 wiped.** The slowest repairer answers in about 90 ms, of which 12 are inside the validator, so the rest is in its host's network path. Each lost fragment moves 34 others. Smaller slices shorten that queue, and cost traffic and CPU time.
- **The rebuild's rate.** Its steady rate is unchanged. [The rebuild's entry](rebuild.md) has the obstacles.
- **The burst.** The load hosts' tunnel needs about 250 ms for it, and 65% of the typical writes still confirm. The slowest writes wait 200 ms for a dropped packet. The p99 is 16% worse than 0.3.0's, for an unknown reason. A shorter retransmission timeout was not tried in a burst.
- **The capacity.** The tunnel's thread is saturated, at seven to ten packets a block for each connection. Twice the capacity needs shared connections.
- **The start of an overload.** Every app's first uploads enter the queue before any has a measurement, and the writes that are scheduled in seconds 3 to 6 pay for that.
