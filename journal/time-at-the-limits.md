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
