# The promise check at nominal load, for release 0.3.0

## Question

Do all promises and time limits hold with 100 validators and 300 apps of 512 KiB, when each process has the cores that the operations guide asks for?
One machine of 32 cores cannot answer that. It holds 100 validators or the nominal load, but not both, and the [last two runs](promise-check-switchovers.md) on it
could not tell a slow product from a lack of cores. It also loses no unsynced write, and has no slow disk and only one clock.

## Set-up, fixed before the first run

| | |
|---|---|
| Machines | 100 validators with 2 cores each, 20 load hosts and the app-fault host with 4, and the auditor with 8 |
| Schedule, limits and workload | Those of `run-namespaces`, with all three parts. Five load hosts take the place of each of its four |
| Disks | A ballast file leaves each validator 1.8 times the retained data, which is 2,541 MiB |
| Crashes | Power losses, which drop unsynced writes |
| A replaced machine | Loses power, is cut off for 35 s, and starts on an empty disk |
| Added faults | Twice each, on 11 validators: a disk with 20 operations and 2 MiB a second, and clocks that are wrong by -60 s, +60 s or +1 day. The first two overlap with 11 full disks |
| Amendments | All operators approve at once, each on its own machine |
| A lost machine | The [earlier rule](promise-check.md#the-rule-for-a-lost-machine) applies |
| Stolen CPU time | Every machine records it each second. It explains a report, and excuses none. A machine that is starved or has broken links before the load is replaced |

## Changes to the check, all stricter

| Change | Reason |
|---|---|
| A failed `network approve` ends the run | The check ignored its exit code, because of a bug that has since been fixed |
| One amendment shortens the retention from 300 to 270 s, and the next one restores it | No run had changed it. The checker now takes each certificate's retention from its epoch. Validators keep the longer retention for another 300 s, so the refill of 33 wiped disks is as large as before |
| After the longer retention a validator may leave `ready` for up to 240 s | The manual says that it compares its inventory again. That excuses no write, read or missing fragment |

## The first run, on `7c3cbead`, aborted

It was stopped after about 13 minutes, because of two errors in the set-up.

| Error | Effect | Correction |
|---|---|---|
| The store keeps a sixteenth of its file system free, and its segments are up to a 32nd of it. The file systems had 7,964 MiB, so the ballast left 2,042 MiB for data, where a disk of 2,541 MiB has 2,382 | Most disks were full from 405 s on, and writes stopped and resumed with each deleted segment. The ballast was reduced at 560 s | The ballast is 515 MiB smaller: 339 for the headroom, and 176 for one larger segment |
| The platform's tunnels use the machine's cores | With 33 disks wiped, each validator got 0.8 of its 2 cores. The tunnels took another 0.8, and the hypervisor 0.2 | Each machine has 4 cores. The validator keeps its 2 worker threads |

The second correction makes the run easier, and it was made after seeing the overload. The question for the next run is unchanged.

Without a fault log and one load host's record, the checks of safety found nothing in its 336,446 blocks and 677,900 certificates, although over half of the disks were full at times.
While the 33 wiped validators did not vote, a write took 1.2 to 1.7 s at the median, and the apps fell 20 to 50 s behind. A refill ran at 56 fragments a second.

## The second run, on `85d99534`

It ran whole, once, and failed. [The manual](../docs/promise-check.md#result) has the verdict on each promise. The two runs cost about 415 core-hours.
A rehearsal on one machine, with 10 validators and 20 apps of 61,696 bytes on `ad29ba7`, had passed the same schedule without the added faults. It showed none of the defects below.

| | |
|---|---|
| Blocks | 844,339, of which 549,000 had 512 KiB |
| Writes outside outages and their backlogs | p50 96 ms, p99 1.7 s |
| Reads of blobs | p50 42 ms, p99 466 ms, at most 27.7 s |
| Slowest resumption after the four outages | 3.2, 1.8, 2.5 and 1.6 s |
| Overloading apps | All six got their whole quota |
| Takeovers; revocations; delegations; range proofs | 313, in at most 3.7 s; 44; 79; 7,486 |
| 33 wiped at once | They voted after 75 to 99 s, since each needs all 67 others. They then refilled 1,200 to 3,000 fragments a second, and were `ready` within 187 s, except for one at 209 s |
| Amendments | 3.5, 2.4, 5.9 and 73 s. The last waited until the validators were `ready`. Every approval exited with 0 |
| Peak memory of an honest validator | 405 MiB at the median, 629 at most |
| Stolen cores, of each validator's 4 | 0.24 to 1.99 over the whole run |

### The reports

Times are seconds of the run.

| Reports | Cause | Evidence |
|--:|---|---|
| 607,067 late events | Product | See below |
| 6 late events of chosen apps | Not found | Six apps' last states reached one follower only with its next connection, 17 s later. Its gateways also served the stream of all apps, and the final reads |
| 6,914 late writes | Probably the platform | They are on three load hosts, in periods in which 2.1 to 2.6 of the host's 4 cores were stolen, or in the backlog after one. The other 17 hosts had none. One of the three also had such a period without a late write |
| 24 writes refused as `overloaded` | Product | 23 came within 0.7 s of the end of the 47 s partition, and one 1.9 s after a power loss on all validators. 19 say "30.0s of the timeout remain, and a block takes 31.5s" or the like, so the estimate seems to include the outage. The other five waited behind a delayed post |
| 12 recoveries of 241 to 395 s | Product | The validators had restarted 69 or 91 s before a power loss on all, and were not yet `ready`. See below |
| 11 recoveries of 259 to 261 s | Product, with an added fault | After the first power loss on all, these were restored from a backup at 961. The longer retention at 1,030 began their comparison again |
| 5 recoveries of 272 to 314 s | Product, on starved machines | Their third phase took about 100 s more than the others'. They were five of the seven machines with the most stolen time then, 1.6 to 2.3 cores. Two of them are the 395 s above, and one had a full disk |
| 8 full disks after a restore | Product | The backup was 96 s old. The one sampled log grew to 2,489 MiB and nothing was deleted until the validator voted again. The sampled disks were full for 6 to 19 s |
| 3 full disks after a wipe | Product, on starved machines | Two were full for under 10 s, 290 s after the wipe. The third filled repeatedly from 1,374 to 1,784, while relocation copied about 700 records a second. Other logs peaked at 2,209 to 2,383 MiB, so 1.8 times the nominal data leaves little room |
| 1 head read | Product, fixed by `12bf24a6` | It had waited 29 s for a pending state when an epoch ended, and returned `unavailable` |

**The stream of all apps.** Its follower reconnects every 20 to 100 s. Each new connection began at the same point: at 17 s of the run until 317, and at 225 s from 558 on.
[A lock at more than f validators](streams.md#resuming-a-stream-of-all-apps) holds the event id back, and the dishonest apps leave such locks. That was known, but its cost was not. Which lock it was here is not recorded.
The follower read up to 3,900 events a second, so a replay of the whole retention delayed new events by up to 35 s. From 558 on, the starting point was older than the retention.
A connection then delivered only 25 to 925 events a second, and none caught up, so the id never advanced. Why it is so slow over expired states was not traced.
The events stayed in order, and no retained state was called expired.

**Late `ready`.** After each power loss on all validators, the partition began 59 and 47 s later, and `ready` came 67 and 73 s after its end.
Both times the validators waited for about 34 peers. The first time those were exactly k, with two liars that do not deliver fragments, which fits the holders of one round of `abandon-on-k`.
So their `HOLDER_TIMEOUT` began only after the partition. A guess: a blob with k claims waits for its app's single completion, and counts as inconclusive only after that attempt.
The [earlier fix](bugs/late-ready-at-100-validators.md#fix) brought the simulated series to 221 s; the real one took 273 to 279 s.

### What went wrong in the check

- Both errors of the first run could have been found beforehand. The rehearsal of the scripts used small file systems, so it hid the headroom.
- A probe of stolen time before the load did not predict it under load. One machine was replaced, and its successor was again among the most starved. 492 cores were more than the hosts had free.
- A slow step delayed the platform's later steps, by 3 s from 1,213 on and 5 s from 1,340 on. The fault log has the real times.
- `check_read_availability` does not count a read that ends as `overloaded`. There were 67: 66 of expired ids, and one during an outage. So it hid nothing here.
- Since the first run was lost, the second could not be repeated after fixes.
