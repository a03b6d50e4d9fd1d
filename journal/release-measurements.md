# The release on separate machines and on one

The [last section](#on-one-machine) has the runs on one machine. The others answer questions that one machine cannot answer, since its 100 validators share their cores and its queues are never in a network:

1. How does the present write compare with the released `3396b40` on the same 100 machines, in both flows, and where does its time go?
2. What do 33 killed, paused, lying or refilling validators cost, and what do a burst, uneven traffic, reads, floods and a change of the epoch?
3. How many apps does the full size hold, with separate and with shared connections? The [probe](separate-clients.md) has met only 25 validators: does overload still collapse?
4. How fast is a rebuild among 100 validators under load?
5. How many round trips does each kind of write take between five regions?

**Answer:** no write failed at nominal load, under any of the faults, and no read in any run returned wrong bytes. The median write takes 29 ms against 34, and the p99 belongs to starved machines in both commits.
With 33 validators out it takes about 100 ms. Apps with their own connections get about 800 blocks a second, and shared connections 2,660. Overload no longer ends near zero, but stays far below the peak, and apps recover slowly from it.

## Setup

The build is `ad29ba7`, and `3396b40` is release 0.2.0. It ran on 100 virtual machines of 2 cores, and the apps on 15 of 8 cores, all AMD EPYC with IFMA. The network is a tunnel on the same cores, with an MTU of 60,000 bytes.
Unless a row says otherwise, a run has a new network on the virtual disks, with a retention of 40 s, and lasts 15 s with a timeout of 5 s. Each load host also reads back about 10 blocks a second.
Every run is listed. The faulty validators are every third one, except that the wiped ones are the last.

The hypervisor stole 0.03 to 0.2 cores from the median validator, and 0.6 to 1.4 from the most starved one. A load host that reported nothing had not connected by the start time, except in two runs that are noted below.

## Nominal load

| Run | p50, ms | p99, ms | Failed | Validator CPU, us a block | Writer CPU, ms a block | Most cores stolen from a load host |
|---|--:|--:|--:|--:|--:|--:|
| `ad29ba7` (14 of 15 load hosts reported) | 30 | 111 | 0 of 4,200 | 981 | 15.0 | 2.1 |
| `3396b40` | 33 | 203 | 0 of 4,500 | 1,080 | 18.7 | 2.2 |
| `ad29ba7`, two calls | 29 | 142 | 0 of 4,500 | 1,033 | 15.3 | 1.9 |
| `3396b40`, two calls | 36 | 153 | 0 of 4,500 | 1,150 | 19.4 | 2.2 |
| `ad29ba7` | 29 | 133 | 0 of 4,500 | 919 | 15.0 | 2.8 |
| `3396b40` | 34 | 122 | 0 of 4,500 | 1,093 | 18.3 | 1.7 |
| `ad29ba7`, two calls | 30 | 84 | 0 of 4,500 | 1,032 | 15.3 | 1.7 |
| `3396b40`, two calls | 36 | 136 | 0 of 4,500 | 1,182 | 19.6 | 2.2 |
| `ad29ba7` | 29 | 70 | 0 of 4,500 | 946 | 14.4 | 1.5 |
| `3396b40` | 34 | 72 | 0 of 4,500 | 1,122 | 18.4 | 1.5 |
| `ad29ba7`, two calls | 30 | 126 | 0 of 4,500 | 1,050 | 15.4 | 2.0 |
| `3396b40`, two calls | 36 | 205 | 0 of 4,500 | 1,185 | 19.5 | 2.8 |
| `ad29ba7`, traced | 28 | 84 | 0 of 4,500 | 944 | 17.7 | 2.0 |

The ratio of the median p99s is 0.91 for one call and 0.82 for two, against a target of 0.5. Without the load hosts that lost a core or more, the p99s of one call are 96, 52 and 62 ms, against 55, 59 and 61.
**So the median improved by 13 to 17%, and the tail did not measurably.** A validator's CPU time fell by only 13%, because it has idle cores and syncs 910 times a second instead of batching. Beside 3,000 apps a block costs it 370 us.

Validators receive 3.13 bytes for each byte of a block, against 3.18. They store 3.30, against 3.26; with two calls 3.26, and with `--fast-quorum 67` 3.23. Their memory is at most 90 MiB, against 62.

### Where the time goes

The traced run, in the form of [the earlier table](where-the-time-goes.md#the-table), in ms.

| `post_block` | Typical | Half | Quorum | 90% | Last | Slowest 1% | Half | Quorum | 90% | Last |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Queueing: timer, admission | 1.2 | | | | | 3.0 | | | | |
| Encoding | 0.8 | | | | | 1.2 | | | | |
| Prepare, with the fragments | 9.2 | 8.2 | 9.2 | 16.1 | 59 | 38.7 | 34.9 | 38.5 | 48.8 | 91 |
| Confirm | 7.9 | 7.1 | 7.9 | 14.6 | 58 | 31.3 | 30.6 | 33.0 | 40.5 | 76 |
| Signing, with the wake-ups | 0.3 | | | | | 0.3 | | | | |
| Vote | 7.5 | 6.7 | 7.5 | 12.8 | 58 | 33.2 | 30.2 | 33.2 | 41.5 | 81 |
| Aggregation, verification and return | 0.8 | | | | | 1.5 | | | | |
| **Total** | **27.7** | | | | | **109** | | | | |

The first answer of a round trip takes 5 ms in a typical write and 20 ms in the slowest, so their delay is at the load host. A request spends 1.9 ms in the median validator, which has 1.06 idle cores, and uses 0.27 in certda.
Six validators, each with 0.45 to 1 core stolen, were last in 80% of the round trips.

## Faults and other traffic

| Run | p50, ms | p99, ms | Failed | Validator CPU, us a block | Writer CPU, ms a block | Most cores stolen from a load host |
|---|--:|--:|--:|--:|--:|--:|
| 33 killed at second 5 of 20 | 98 | 444 | 0 of 6,000 | 906 | 35.1 | 2.3 |
| 33 paused at second 5 of 20 | 102 | 264 | 0 of 6,000 | 899 | 15.0 | 1.2 |
| 33 with `--behavior mixed` from second 5 of 20 | 29 | 138 | 0 of 6,000 | 1,162 | 14.9 | 3.0 |
| One wiped at second 3 of 30, and started at 8 | 30 | 119 | 0 of 9,000 | 1,104 | 14.7 | 2.2 |
| 33 wiped at second 3 of 55, and started at 8 | 361 | 826 | 0 of 16,500 | 1,530 | 25.8 | 1.6 |
| `--burst 5ms` | 252 | 497 | 0 of 4,500 | 594 | 17.4 | 2.0 |
| `--zipf` | 35 | 236 | 0 of 4,501 | 970 | 15.0 | 2.7 |
| `--read-rate 100` on each load host, 33 with `corrupt-fragments` | 34 | 126 | 0 of 4,500 | 1,248 | 32.4 | 2.4 |
| Four floods in turn, 48 s | 34 | 211 | 0 of 14,400 | 1,265 | 12.8 | 0.9 |
| A key rotation at second 8 of 20 | 28 | 153 | 0 of 6,000 | 991 | 14.8 | 1.1 |

- **With 33 out, every round trip waits for the most starved survivor.** The p50 settles at 80 to 120 ms. In the first three seconds it is 389, 255 and 181 ms after a kill, and 148, 109 and 207 after a pause.
  A kill also doubles the writers' CPU time, [as before](where-the-time-goes.md#at-the-limits). Mixed liars cost little, since most of them still vote.
- **Reads:** 1,450 a second, half of them of hot blobs, had a p50 of 21 ms and a p99 of 78 ms, and none failed. The writer's CPU time in that row includes them.
- **Floods:** five load hosts offered each validator 3,000 requests a second with `certda-testkit flood`, for 8 s of each kind, and ten offered the nominal load. Before the first, each second's p99 was 61 to 93 ms.
  The worst second had 231 ms with `bytes`, 125 with `requests`, 77 with `reads` and 236 with `single-reads`. The last coincided with the start of expiry, so its cause is uncertain.
- **The key rotation:** all operators approved at once, and all 100 validators entered the epoch within 0.4 s of each other. Two seconds had a p50 of 125 and 84 ms, and the slowest write took 220 ms.

### Rebuild

One network with the default retention was filled with 36,000 blobs, and both wipes happened in it under the nominal load. `scripts/hosts/rebuild` observed them.

| Wiped | Blobs | Blobs a second | Download | CPU for a blob: wiped; others | Memory |
|---|--:|---|--:|---|--:|
| 1 | 36,000 | 3,145, or 10.5 times the ingest | 1.14x | 247 us; 3.6 ms | 261 MiB |
| 33 | 45,000 | 1,306 at the median, or 4.4 times | 1.15x | 481 us; 14.7 ms | 541 MiB |

The rates count from the process's start. The single validator restored little in its first 4 s, and then about 4,700 blobs a second. Of the 33, 32 needed 34 to 47 s, of which the first 8 s went to certificates.
The other one had 0.9 cores stolen, and had restored half when the observation ended after 49 s. Writes had a p50 of 300 to 700 ms beside the 33, and were back at 35 ms when those had finished.

## More load

The data is in memory, since these virtual disks stall in overload. Shared connections are `--shared-connections --processes 4`, which makes 60 clients.

| Run | p50, ms | p99, ms | Failed | Validator CPU, us a block | Writer CPU, ms a block | Most cores stolen from a load host |
|---|--:|--:|--:|--:|--:|--:|
| 600 apps | 41 | 144 | 0 of 9,000 | 645 | 13.5 | 2.1 |
| 1,005 | 1,001 | Timeout | 3,305 of 15,075 | 645 | 20.2 | 3.1 |
| 1,500 | Timeout | Timeout | 12,341 of 22,500 | 743 | 26.1 | 2.5 |
| 1,995 | Timeout | Timeout | 22,010 of 29,925 | 1,058 | 34.3 | 2.0 |
| 3,000, for 40 s (10 of 15 load hosts reported) | Timeout | Timeout | 68,621 of 80,000 | 2,197 | 45.3 | 1.2 |
| 3,000 at `--rate 2`, for 60 s | Timeout | Timeout | 343,194 of 360,000 | 2,122 | 107.4 | 3.8 |
| The same with two calls (14 of 15 load hosts reported) | Timeout | Timeout | 311,698 of 336,000 | 1,799 | 41.5 | 1.7 |
| Shared connections: 1,005 apps | 60 | 1,639 | 0 of 15,075 | 495 | 11.6 | 3.1 |
| Shared: 300 at `--rate 4`, on disks, for 30 s | 95 | 1,308 | 0 of 36,000 | 353 | 10.2 | 2.1 |
| Shared: 1,995 | 548 | 1,977 | 35 of 29,925 | 367 | 9.3 | 1.8 |
| Shared: 3,000 | 1,726 | Timeout | 2,066 of 45,000 | 374 | 8.8 | 2.2 |
| Shared: 3,000, for 120 s | 2,275 | Timeout | 40,531 of 360,000 | 369 | 8.0 | 3.3 |

| Offered, with separate connections | Worst second | Certified a second afterwards |
|---|--:|---|
| 1,005 | 635 | 792 in the last 5 s, which we take as the peak |
| 1,500 | 166 | 744 in the last 5 s |
| 1,995 | 58 | 726 in the last 5 s |
| 3,000 | 0, and under 100 for 12 s | 426 from second 20, on the 10 hosts that reported. The other five offered their load, and had not finished 10 s after its end |
| 6,000 | 1, and under 100 for 11 s | 329 from second 15, or 41% of the peak |
| 6,000, two calls | 0, and under 100 for 11 s | 493 from second 15 |

- **The probe helps, and does not reach the target.** [Before it](where-the-time-goes.md#at-the-limits), 1,995 apps got 162 MB/s and 3,000 got 44, on other machines. Now they get 254 and at least 141, the dip at the start included.
- **With separate connections the limit is the network's path.** At 1,500 apps a request spends 3 ms in a validator, the median one has 0.9 idle cores, and a load host retransmits 2,600 segments a second.
  With shared ones, 3,000 apps got 2,662 blocks a second (1,400 MB/s) for two minutes. Nearly all failures were the writers' own refusals, and the median validator had 0.3 idle cores.
- **Apps recover slowly.** Beside the two runs at 6,000, 30 further apps posted a block a second. 18 s after the overload had ended, a third of their writes still failed, and the observation ended there. Before the probe, the last failure came after 7 to 9 s.
- **Peer traffic** was 0.02% of the clients' bytes at nominal load, 0.2 and 0.5% at 1,500 and 1,995 apps, and 23 to 30% in the three longer runs with separate connections. With shared ones it was 3% over two minutes.
  Only the longer runs include the comparisons that validators make 40 to 60 s after their start. Restored fragments were up to 2% of those bytes, and each moves up to 35 others, so repair can explain up to two thirds. The rest was not examined.
- A validator's memory was at most 702 MiB. Between 1 and 15 read-backs failed in four of the overloaded runs, as timeouts or as unavailable.

## Five regions

The round trips between the regions are 60, 80, 110, 120, 140, 170, 170, 190, 230 and 230 ms. Cells are p50 / p99 in ms, each column is one run with a timeout of 10 s, and no write failed.
The two calls were traced, and `post_blob` is their time until the first request of `post_state`.

With an **MTU of 1,500 bytes**, on other machines: 25 validators with blocks of 128 KiB, whose fragments are as long as the nominal ones, and 300 apps on 10 hosts of 4 cores. Bold cells miss their target.

| Round trip to the quorum | `post_block` | `--fast-quorum 17` | `post_blob` | Two calls | `post_block`, 8 killed at second 5 |
|--:|---|---|---|---|---|
| 120 | **330 / 444** | **257 / 434** | 131 / 140 | 378 / 395 | 552 / 707 |
| 140 | 343 / 406 | **295 / 323** | 151 / 157 | 438 / 449 | 534 / 654 |
| 190 | 453 / 530 | 395 / 414 | **203 / 236** | 589 / 651 | 732 / 887 |
| 190 | 453 / 519 | **395 / 488** | 206 / 217 | 596 / 617 | 733 / 904 |
| 230 | 496 / 576 | 475 / 489 | 244 / 256 | 708 / 729 | 753 / 841 |

At the full size, with the MTU of 60,000 bytes. A load host of the first region had 3.5 to 4 cores stolen in each run.

| Round trip to the quorum | `post_block` | `--fast-quorum 67` | `post_blob` | Two calls, 10 s |
|--:|---|---|---|---|
| 120 | 372 / 1,175 | 257 / 1,125 | 131 / 315 | 387 / 792 |
| 140 | 377 / 443 | 289 / 298 | 147 / 179 | 434 / 510 |
| 190 | 516 / 605 | 389 / 406 | 197 / 211 | 588 / 615 |
| 190 | 522 / 591 | 392 / 415 | 198 / 215 | 588 / 623 |
| 230 | 538 / 706 | 469 / 480 | 237 / 245 | 704 / 722 |

**The small MTU adds no round trip.** The medians are one, two and at most three round trips to the quorum, and up to 26 ms.

## Four validators

3,000 apps with their own connections post 4 KiB for 10 s. The validators of 8 cores were load hosts of the runs above, and the most starved one had 3 to 4.5 cores stolen. A validator's CPU time is overstated where load hosts did not report.
At 21,000, seven hosts offered their load and had not finished when the results were collected.

| Run | p50, ms | p99, ms | Failed | Validator CPU, us a block | Writer CPU, ms a block | Most cores stolen from a load host |
|---|--:|--:|--:|--:|--:|--:|
| 8 cores, 12,000 blocks a second | 126 | 894 | 0 of 120,000 | 212 | 1.6 | 3.2 |
| 8 cores, 18,000 | 318 | 1,099 | 4 of 180,000 | 183 | 1.4 | 2.1 |
| 8 cores, 21,000 (3 of 10 load hosts reported) | 2,564 | Timeout | 25,870 of 63,000 | 799 | 1.6 | 1.0 |
| 8 cores, 24,000 | Timeout | Timeout | 158,277 of 240,000 | 278 | 2.3 | 2.0 |
| 8 cores, 30,000 | 4,362 | Timeout | 141,047 of 300,000 | 222 | 1.6 | 2.3 |
| 2 cores, 3,600 | 3,676 | Timeout | 14,752 of 36,000 | 347 | 3.5 | 1.1 |
| 2 cores, 6,000 (27 of 30 load hosts reported) | Timeout | Timeout | 29,879 of 54,000 | 331 | 3.1 | 0.9 |
| 2 cores, 9,000 (28 of 30 load hosts reported) | Timeout | Timeout | 59,923 of 84,000 | 340 | 3.3 | 0.9 |
| 2 cores, 12,000 (27 of 30 load hosts reported) | Timeout | Timeout | 82,567 of 108,000 | 301 | 3.5 | 1.0 |
| 2 cores, 18,000 (29 of 30 load hosts reported) | Timeout | Timeout | 155,965 of 174,000 | 457 | 5.5 | 1.1 |

8 cores hold 18,000 blocks a second. 2 cores do not hold 3,600, and no lower load was tried. **Past the limit the goodput falls:** to about 6,500 a second at 24,000 offered, and to about 1,350 on 2 cores.
At 30,000 it dipped to about 6,000 and then rose. Two of the runs on 2 cores had 1 and 9 failed read-backs.

One app posts 100 blocks of 16 KiB a second through the SDK for 20 s, over a round trip of 150 ms, to validators of 2 cores:

| Run | p50, ms | p99, ms | Failed | Validator CPU, us a block | Writer CPU, ms a block | Most cores stolen from a load host |
|---|--:|--:|--:|--:|--:|--:|
| `post_block` | 326 | 477 | 0 of 2,000 | 1,148 | 1.6 | 0.0 |
| Two calls | 485 | 632 | 0 of 2,000 | 1,185 | 2.1 | 0.0 |
| `post_block`, one validator killed at second 5 | 483 | 632 | 0 of 2,000 | 1,109 | 1.5 | 0.0 |

The medians are two and three round trips, and about 30 ms. The first second and a few others are 100 to 200 ms slower, which decides the p99 and was not examined.

## On one machine

100 validators and the apps share 32 virtual AMD EPYC cores, and the data is in memory unless a row says otherwise. Each run has a new network with a retention of 40 s, as `scripts/bench-local` makes it.
A fresh virtual machine is slow on the first use of each page, so 24 to 60 GB were written to `/dev/shm` and deleted before the first run, for both commits alike. Every run is listed, in its order.
CPU time is divided by the certified blocks, so it includes the work for failed writes. No read-back returned wrong bytes.
The local networks of `3396b40` set a commit interval of 32 ms at this size, which explains most of its median where it is not saturated.

### Against release 0.2.0, without IFMA

`3396b40` and `7f9ce8a0` ran in turn. The first row lasts 45 s with a timeout of 10 s, and the others 12 s with one of 5 s. The faults begin at second 4. No read-back failed.
Other tenants kept the cores waiting for 67, 98 and 252 s in the three series of `3396b40`, and for 209, 81 and 110 s in those of `7f9ce8a0`, of about 5,400 core-seconds each.

| Run | Failed | p50, ms | p99, ms | Validator CPU, us a block | Writer CPU, ms a block |
|---|---|---|---|---|---|
| `3396b40`, `post_block` | 5,111, 6,218, 199 of 13,500 | 7,274, 9,372, 200 | Timeout in all | 1,692, 1,982, 1,021 | 28.1, 31.3, 21.5 |
| `7f9ce8a0` | 0, 0, 0 | 39, 40, 40 | 55, 56, 65 | 583, 599, 580 | 14.7, 15.4, 15.0 |
| `3396b40`, two calls | 1,119, 1,110, 3,062 of 3,600 | 4,276, 4,342, timeout | Timeout in all | 1,684, 1,760, 8,007 | 31.2, 32.7, 124.5 |
| `7f9ce8a0` | 0, 0, 0 | 53, 64, 71 | 97, 119, 145 | 666, 710, 722 | 18.3, 20.2, 20.5 |
| `3396b40`, `--zipf` | 274, 394, 453 of 3,601 | 543, 777, 857 | Timeout in all | 1,049, 1,115, 1,117 | 22.1, 23.7, 23.3 |
| `7f9ce8a0` | 0, 0, 0 | 45, 42, 43 | 257, 220, 258 | 581, 612, 599 | 15.7, 15.3, 15.1 |
| `3396b40`, 33 killed | 0, 0, 0 of 3,600 | 673, 938, 750 | 1,770, 2,075, 1,951 | 965, 1,012, 1,000 | 22.8, 23.9, 23.7 |
| `7f9ce8a0` | 0, 0, 0 | 52, 53, 46 | 145, 111, 105 | 659, 695, 673 | 17.5, 17.8, 16.5 |
| `3396b40`, 33 paused | 0, 0, 0 of 3,600 | 384, 298, 495 | 1,116, 1,084, 1,103 | 942, 946, 997 | 22.5, 22.1, 22.5 |
| `7f9ce8a0` | 0, 0, 0 | 57, 34, 46 | 118, 77, 107 | 654, 661, 691 | 18.1, 14.6, 16.7 |

In the unit of T6, the medians are 730 us against 1,973 (0.37), and 912 against 2,087 for two calls (0.44). `3396b40` is saturated, so these ratios include its wasted work: against its best run, one call has 0.59.
In the runs of 45 s, which include the validators' comparisons after their start, peer traffic is 3.5 to 3.8% of the payload, or 1.2% of the ingest. In the shorter ones it is at most 0.1% of the payload.

### Longer runs, faults and more load, without IFMA

The build is `4decd26b`, on another virtual machine. No read-back failed. The timeout is 10 s in the first three rows and in the outages, and otherwise 5 s. Faults begin at second 5. Shared connections are `--shared-connections --processes 8`.

| Run | Failed | p50, ms | p99, ms | Slowest, ms | Validator CPU, us a block | Writer CPU, ms a block | Memory, MiB |
|---|--:|--:|--:|--:|--:|--:|--:|
| Nominal, 600 s | 1,834 of 180,000 | 33 | Timeout | | 568 | 15.1 | 108 |
| Two calls, 90 s | 0 of 27,000 | 46 | 69 | 166 | 627 | 17.7 | 104 |
| Nominal on the disk, 30 s | 401 of 9,000 | 69 | Timeout | | 604 | 18.0 | 144 |
| 450 apps, 15 s | 0 of 6,750 | 49 | 115 | 211 | 436 | 14.1 | 85 |
| 450, shared | 0 of 6,750 | 40 | 224 | 360 | 426 | 10.0 | 79 |
| 600 | 0 of 9,000 | 186 | 774 | 1,079 | 400 | 14.1 | 123 |
| 600, shared | 0 of 9,000 | 60 | 238 | 415 | 347 | 8.9 | 91 |
| 750 | 3,274 of 11,250 | 2,275 | Timeout | | 496 | 16.6 | 136 |
| 750, shared | 0 of 11,250 | 319 | 1,204 | 2,331 | 335 | 7.9 | 113 |
| 450, two calls | 446 of 6,750 | 1,339 | Timeout | | 652 | 18.9 | 138 |
| 450, two calls, shared | 0 of 6,750 | 88 | 309 | 532 | 509 | 11.4 | 83 |
| `OUTAGE=4`, 22 s | 341 of 6,600 | 137 | Timeout | | 588 | 17.5 | 135 |
| The same | 339 of 6,600 | 47 | Timeout | | 561 | 16.7 | 124 |
| `AMENDMENT='replace 99'`, 18 s | 0 of 5,400 | 40 | 150 | 254 | 609 | 15.3 | 108 |
| The same | 0 of 5,400 | 40 | 178 | 333 | 615 | 15.5 | 109 |
| `FAULT=mixed`, 15 s | 0 of 4,500 | 51 | 257 | 358 | 739 | 17.4 | 158 |
| 4 validators, 60 apps, 6 s | 0 of 360 | 7 | 31 | 33 | 1,968 | 7.5 | 45 |
| 25 validators | 0 of 360 | 9 | 33 | 33 | 1,403 | 11.0 | 34 |
| 100 validators | 0 of 360 | 16 | 43 | 44 | 1,277 | 20.1 | 35 |
| 250 validators | 0 of 360 | 33 | 89 | 123 | 1,181 | 37.2 | 44 |
| Blocks of 0 B, 6 s | 0 of 1,800 | 34 | 66 | 80 | 684 | 12.8 | 61 |
| Blocks of 1 KiB | 0 of 1,800 | 30 | 53 | 78 | 616 | 12.9 | 59 |
| 4 apps post 64 MiB every 4 s, 12 s, timeout 20 s | 0 of 12 | 326 | 391 | 391 | 14,489 | 564 | 52 |

- **The run of 10 minutes missed its target: 1% of its writes failed.** Other tenants kept the cores waiting for 1,274 s during it, or 2.1 cores on average, against 0.01 to 0.5 cores during the other runs.
  Seconds 20 to 53, most of 64 to 81, and several from 208 on had a p99 above 120 ms. The output kept only the first 60 such seconds, and not the times of the waits. So the host is a likely cause, and not a proven one.
  **One repetition,** of `52fa43ac` without IFMA on another such machine, met the target: none of 180,000 failed, p50 33 ms, p99 46 ms, slowest 115 ms, and 6,000 correct read-backs.
  Other tenants kept its cores waiting for 28 s in all. A block cost a validator 561 us and its writer 14.1 ms, as before, and the worst second's p99 was 107 ms.
- **The disk** wrote 2 GB at 2.6 GB/s before the run. From second 1 to 15 each second's p99 was 48 to 130 ms. Then, after about 8 GB, it rose each second, and reached the timeout at second 23.
  Earlier commits stalled at the same point. The disk's own rate at that time was not measured.
- **After an outage of 4 s,** writes were late for 12 and 10 s, the pause included. The failed ones were scheduled in seconds 6 to 10.
- **Stored bytes** for each byte of a block of 512 KiB are 2.01, 2.86, 3.26 and 3.78 with 4, 25, 100 and 250 validators. With 100 and blocks of 64 MiB they are 2.95.

**Overload.** 300 apps with their own connections offer more than the capacity, and 30 further apps post a block a second until 20 s after the end. The peak is the best rate in the table above: 303 MB/s for one call, and 204 for two.

| Offered | Certified | Worst second, blocks | The other apps |
|---|---|--:|---|
| `--rate 4` for 60 s, twice the peak | 28,272 of 72,000: 241 MB/s, or 80% of the peak | 284 | 731 of 2,400 failed, the last 6 s after the end. Their p99 was 26 ms from 9 s after it |
| Two calls at `--rate 7` for 25 s, five times the peak | 7,146 of 52,500: 128 MB/s, or 63% | 118 | 773 of 1,350 failed, the last 10 s after the end. Their p99 was 31 ms from 11 s after it |

**Replay,** by `scripts/bench-streams replay DIR --seconds 8`. The output of the first run on one core with 1 KiB was lost.

| Blocks | Cores | Command line | HTTP |
|---|--:|---|---|
| 1,600 of 512 KiB, MB/s | 1 | 319, 329, 326 | 260, 273, 277 |
| | 8 | 1,116, 1,198, 1,149 | 872, 978, 969 |
| 4,800 of 1 KiB, blocks a second | 1 | 4,360, 4,240 | 4,565, 4,578 |
| | 8 | 7,656, 8,955, 9,543 | 15,088, 16,642, 18,549 |

### Against release 0.2.0, with IFMA

`3396b40` and `12bf24a6` ran in turn on a third machine, for 20 s with a timeout of 5 s. Its load average was 0.9 before the first run, and at most 0.9 cores were busy between the runs. No write or read-back failed.

| Run | p50, ms | p99, ms | Validator CPU, us a block | Writer CPU, ms a block |
|---|---|---|---|---|
| `3396b40`, `post_block` | 92, 91, 87 | 136, 110, 111 | 527, 520, 476 | 20.5, 21.2, 19.1 |
| `12bf24a6` | 13, 14, 27 | 36, 37, 68 | 540, 525, 480 | 10.3, 10.3, 11.7 |
| `3396b40`, two calls | 95, 94, 94 | 117, 143, 131 | 541, 534, 530 | 21.6, 21.0, 20.9 |
| `12bf24a6` | 38, 34, 27 | 55, 55, 52 | 548, 531, 514 | 13.2, 12.4, 11.4 |

In the unit of T6, the medians are 628 us against 732 (0.86), and 655 against 744 for two calls (0.88). A validator's CPU time did not fall: it waits for fuller batches only once the cores are busy.

The same build then ran the following on that machine, with 100 validators.

| Measurement | Runs |
|---|---|
| A write through the other gateway, 50 ms after the last one: p50 / p99, ms | 27 / 50, 41 / 81, 27 / 44 |
| Through the same gateway | 11 / 24, 16 / 34, 11 / 16 |
| 10,000 followers of 300 apps, for 8 s | Lag 12 / 37 ms; writes 10 / 25 ms, against 10 / 31 alone; 0.025 cores while idle |
| 10,000 followers of one app | Lag 42 / 106 ms; writes 20 / 44 ms; 0.023 cores while idle |
| TypeScript: `parseNetwork`, as the first call, ms | 195, 210, 147 |
| One certificate, median, ms | 2.1, 2.0, 2.0 |
| A certificate in a batch, ms | 0.21, 0.20, 0.19 |
| Replay of 5,000 blocks of 1 KiB, blocks a second | 2,945, 3,175, 3,055 |

**Not measured on one machine:** 10 minutes with IFMA or with two calls; more than 300 apps with IFMA; overload through a gateway or at 10 times the capacity; rebuilds; 30,000 apps.
