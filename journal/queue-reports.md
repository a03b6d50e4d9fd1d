# Validators report their queues

## Problem

Writers guessed an overload from latency, with [pings and random backoffs](separate-clients.md). Past the capacity a block cost a confirmation and about one ping more. The backoff refused the backlog of a pause, and outlasted an overload.

## The report

A response's header has the time that its connection's task waited in the run queue, before it read the request and before it wrote the response. The validator keeps no state for it, so no report is stale.
One app's flood lengthens another's wait by one poll only. The disk's time is left out, since no pause shortens a slow sync. A writer takes the `(f + 1)`th highest report of its own upload, and at most its own latency.

## Two designs

- **An admission level**, as in DAGOR ([the patch](../experiments/admission-level/README.md)). An app's priority is a hash of its id and a slot of 250 ms. Each validator integrates its queue time into a level, and an upload waits for a slot that `q` validators admit.
- **A pause** (chosen). If all apps are busy, the queue and the pause between an app's uploads add up to the time in which the network serves each app once. So an app adds the queue's excess over 150 ms to its pause, and takes a tenth off, which makes the pauses converge.

16 validators on 4 cores, 1,500 apps with a client each on 6 cores, blocks of 16 KiB in memory, a timeout of 10 s, and runs of 20 s. A cell has the blocks a second from second 3, and the answered requests for each block.
The certificate's submission is one more. Blocks that were sent before second 3 lower that figure in a short run. **The machine was shared, and its speed changed by a factor of two within an hour**, so only a row's runs compare, which were made in turn. Each figure is one run.

| Offered a second | Backoff | Level | Pause |
|---|---|---|---|
| 1,125, for 15 s, all certified | | | 1,077, 2.37 |
| 3,000 | 1,201, 3.47 | 1,204, 1.91 | 1,219, 2.10 |
| 3,000, Zipf | 1,168, 3.16; 170 timed out | 1,129, 2.03 | 1,151, 2.16 |
| 6,000, twice | 1,217, 3.26 and 1,322, 3.06 | | 1,300, 1.85 and 1,168, 2.07 |
| 6,000; 5 validators report no queue, or 60 s | | | 1,196, 2.14 and 1,230, 2.01 |
| 15,000, two calls | 714, 3.71; 2,845 timed out | 894, 2.43 | 968, 2.36 |
| 15,000, six shared clients, for 15 s | 1,315, 2.80; 1,098 timed out | | 1,505, 2.15 |

The level's figures are from a prototype of the patch, and the rows that have one precede the last change of the pause. The liars' reports were replaced in the writer.
**In one call the goodput is the same for all three**, since validators had no idle time in any. The backoff's blocks of the first seconds end late and count here: in whole runs at 6,000 it certified 26,828 and 28,026, and the pause 29,724 and 29,289.

The pause won by its fairness and its simplicity, not by its goodput. The app with the fewest blocks had 7, 7 and 10 in the second row, and 1, 3 and 7 in two calls. A level is a lottery, and also delays an app that is below its share.
It needs a controller in each validator, which left up to 5% of the CPU idle, and a second mechanism for a queue on the path.

With 11 validators paused for 4 s at 700 blocks a second, 547 writes failed with the backoff, and none with the pause.

## A queue on the path

Validators cannot see it. After a slow upload without a reported queue, a ping measures it, and calibrates the latencies of the next 16 uploads. The samples feed the same pause.
300 clients offered 600 blocks of 45 KiB a second to 7 validators for 50 s, through 80 Mbit/s. The link carries about 4,100 in that time. Each figure is one run.

| Buffer, timeout | Backoff | Pause, first version | Pause, with slow uploads as samples |
|---|---|---|---|
| 50 ms, 5 s | 703 | | 3,602 |
| 200 ms, 5 s | 4,002 | 1,882 | 3,932 |
| 200 ms, 10 s | 1,626 | 3,138 | 4,288 |
| 6 s, 5 s | 3,565 | 3,219 | 3,199 |

**Behind a buffer that is longer than the timeout, the start is slower than before:** 673 against 1,116 blocks in the first 20 s, and equal afterwards. A first timeout looks like an outage, so all apps upload once more.
On the lossy links, validators' repair of late fragments was still 0.15 to 1.1 bytes for each byte of payload.

With few apps and a short timeout, more writes time out than before. 8 apps offered 2 blocks of 256 KiB a second each through 10 Mbit/s, with a buffer of 50 ms and a timeout of 5 s.
In three runs of 40 s, 62 to 67 were certified and 62 to 70 timed out, against 70 to 75 and 3 to 8 with the backoff. With the default timeout there was no difference.
The cause is not known. The tests' link has no losses and had only 16 timeouts, so no test shows this.

## Through a gateway

An independent test ran 16 validators on 4 cores and one gateway on 4 others. 280 apps offered blocks of 16 KiB over HTTP for 20 s, and then 300 a second in all. Beside them, 4 ordinary apps posted 2 blocks a second each, and 20 certified blocks a second were read and compared.
An app had up to 64 sequences in flight, and each arrival repeated its lowest failed sequence first. **An arrival beyond those 64 was dropped in the client:** a third of them at twice the capacity, and 80 to 86% at ten times. So the gateway saw a backlog of up to 17,920 requests, and not the whole rate.

The goodput is in blocks a second from second 3. The last failure is the last HTTP error, in seconds after the answer to the overload's last request; the target is 2 s. The machine was shared. The runs were made in turn, except those in parentheses.

| Offered a second, timeout | Backoff: goodput | Last failure | Pause: goodput | Last failure |
|---|---|---|---|---|
| 2,200 for 12 s (the peak), 10 s | 1,782, 1,831, 1,782 | None | 1,982, 1,905, 1,883 | None |
| 4,000, 10 s | 1,652, 1,762, 1,681 | 0.0, 3.7, 3.6 | 1,814, 1,705, 1,762 | Before it, none, 2.6 |
| 20,000, 10 s | 1,666, 1,839, 1,829 | All before it | 2,078, 1,860, 1,623, (1,419) | Before it, 4.9, 7.5, (6.8) |
| 20,000, 7 s | 717, 859 | 4.2, 3.7 | 816, 913, (838) | 2.5, 3.5, (5.1) |

- **No read failed or returned wrong bytes** in any run. Their p99 was 1 to 3.3 s, and 4 to 8 s with the shorter timeout.
- No ordinary app's write failed with the timeout of 10 s. With 7 s, up to 17 of 288 did, and up to 4 with the backoff.
- **The pause changes little here.** The backlog takes about 10 s. Where the timeout is shorter, both designs fall to 40 to 48% of their peak, and certify almost nothing for 2 to 5 s at the start. The pause also fell to 74 and 85% in two runs with 10 s.
- **The target for the last failure is missed.** Where they were counted, 2 to 9 failures came later than 2 s. Each of those requests had been sent while an earlier sequence of its app was not certified. Those that were inspected had been sent before the backlog ended, and waited for their whole timeout.

## What else changed, and what failed

| Step | Outcome |
|---|---|
| The fast quorum and the remaining signers are awaited for twice the queueing, up to 1.5 s | Confirmations fell from 0.88 to 0.08 a block. Equal signers also save pairings. The goodput then rose from 614 to 1,066, but the machine became faster at that time, so that gain is unknown |
| The whole excess counts twice | The first samples have several uploads of each app, so the pause overshot: 81% of the capacity in virtual time. Only the first 300 ms count twice now |
| Each measurement takes the same share off | An app with a short pause measures often, and lost it in each idle moment: 152 blocks against a median of 9. Weighted by time, 64 against 11 |
| A call is refused as soon as the pause is too long | Writes failed after an overload. A call that arrives a quarter of the timeout after the last measurement now sends a ping first, and an empty queue skips the pause |
| The oldest call starts first | In two calls, blobs started with half of the timeout and their states timed out. Once a backlog loses a call, only calls with three quarters left start |
| The usual target for every ping | Without TCP's round-trip time, 300 ms of distance became a pause of 5 s. On the path a pause starts only above a twelfth of the timeout |
| An upload is overdue after 50 ms instead of 250 | It shortens the first queue of many clients. Small blocks on a path that had just become longer were delayed, so it applies from 32 KiB |

## What remains

- The first uploads of an overload have no report. At ten times the capacity in two calls, almost nothing is certified for 2 to 3 s, and single seconds then vary between a quarter and three times the mean.
- A disk that is short of bandwidth is not reported. Only the congestion window reacts to it.
- A connection that many apps share gets one turn in a validator's run queue, like any other. A gateway beside thousands of separate clients was not measured.
- The pacer has about as many constants as the backoff had. The path needs most of its states.
