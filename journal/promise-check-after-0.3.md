# The promise check at nominal load, after release 0.3.0

## Question

Do all promises and time limits hold with 100 validators and 300 apps of 512 KiB, when each validator has the two cores that the operations guide asks for?
The [only earlier run](promise-check-nominal-load.md) failed, gave each validator four cores, and was not repeated after its fixes.
One machine of 32 cores holds 100 validators or the nominal load, but not both, and has only one clock.

A small cluster comes first, with 10 validators that each get the nominal bytes and requests. It tests the runner for several hosts, and the disks' real proportions.

## Changes to the check

The earlier apps, faults and limits are unchanged. The new faults fill the schedule's gaps, within the fault bound.

| Addition | Choice |
|---|---|
| Disks | An ext4 image on a loop device, of the real size. A tmpfs loses no unsynced write and cannot hang, and a ballast file had the wrong headroom. A crash now shuts the file system down without flushing its journal |
| A hung disk, an I/O error, bit flips, a rollback | A frozen file system, the same shutdown under a running validator, 40 flips in closed segments, and a copy of the frozen image that returns after an amendment |
| A narrow link | 10 Mbit/s on 11 validators, a quarter of what the writes need |
| The admin key | An amendment with `--keep-all-grants`. One grant is never published, so it must end |
| Every seat replaced | A new part 0, after a shorter retention and beside six idle apps. Part 1 also replaces 11 seats at once |
| Further apps | Blocks of 64 MiB, a `fast_quorum` of q, and two gateways whose clocks differ by 8 s |
| What `ready` claims | The auditor asks a validator for 50 blobs as soon as it reports `ready`. A backlog no longer defers that claim, and it covers the blobs that were certified while the validator was down |
| The two excuses | Leaving `ready` for a longer retention, and a read that ends as `overloaded`, are violations again |
| A replaced seat | It counts as faulty from just before the amendment, no longer from the draft |
| Several hosts | Each machine runs its own share of the same schedule with the same injector. The last run's steps were scheduled by hand, and a slow one delayed the others |

Two exceptions come with the new faults. After bit flips a validator may leave `ready`, and may lack a blob from before them. A validator that lost its disk in the last 60 s may refuse a draft as closed,
as the runbooks say: the first rehearsal ended there, since no earlier amendment had been drafted during a recovery.

## Set-up, fixed before the run

| | |
|---|---|
| Validators | 100 machines. Each validator and its injector are pinned to 2 cores. The machine has a third core, because the platform's tunnels took 0.8 cores in the last run, which a network card does not |
| Other machines | 20 load hosts and the app-fault host with 4 cores, the auditor with 8, and one core that abandons uploads |
| Schedule | Parts 1 to 3, which take 1,830 s. Part 0 runs on one machine only, since its 640 s at this size would leave too little budget to repeat the run |
| Added faults | Twice, on 11 validators, the platform caps the disk at 20 operations and 2 MiB a second, as in the last run |
| A lost machine, and stolen CPU time | As in the last run |

## Rehearsals

Except for `run-local`, all had 10 validators and blocks of 61,696 bytes. The one machine was saturated by other jobs.

| Commit | Run | Reports |
|---|---|---|
| `e5eee85b` | Part 0, and parts 2 and 3, with 20 apps on one machine | 7 [posts that outlasted a preemption](bugs/sent-post-outlasts-preemption.md), 5 expired blocks that read as pending, and 1,094 late events of all apps |
| `e5eee85b` | Part 1 with 300 apps on 17 machines, and disks of the real size | 1 expired block that read as pending, and 11,804 late events of all apps. Two closed drafts and one refusal were errors of the check |
| `7ddb58cf` | `run-local`, at a load average of 135 | An overloading app got 81% of its quota, and its later writes took 1.3 s |
| `df8ab5f4` | Part 0 with 20 apps on one machine | None |
| After the run and its fixes | Part 1 with 60 apps on one machine | One disk filled, 150 s after its machine was replaced |
| The same | `run-local`, at a load average of 120 to 170 | An overloading app got 88% of its quota. The machine's load is the likely cause, which was not tested |

## The run, on `df8ab5f4`

It ran once, and failed. [The manual](../docs/promise-check.md#result) has the verdict on each promise. With the small cluster it cost 246 core-hours.
No machine was lost. The hypervisor took 0.01 cores from the median machine and 0.10 from the worst, so stolen time explains nothing this time.

| | |
|---|---|
| Blocks | 846,064 |
| Writes outside outages and their backlogs | p50 75 ms. None was late outside 588 to 652 s |
| Blocks of 64 MiB | 0.8 to 2.8 s, and 16.9 s across a power loss on all validators |
| Reads of blobs | p50 34 ms, p99 700 ms, at most 24.8 s |
| Slowest resumption after the four outages | 3.2, 2.3, 2.7 and 1.8 s |
| Peak memory of an honest validator | 433 MiB at the median, 751 at most |
| Fragments that a validator had to serve | 39,664 |

### The reports

Times are seconds of the run.

| Reports | Cause | Evidence |
|--:|---|---|
| 15,808 late writes, 3 gap writes without a verdict, 1 late takeover, and 6 late or unexpected answers in switchovers and delegations | A full disk beside 33 wiped ones, and old certificates | 33 disks were wiped at 586. Validator 14 reported a full disk from 589 to 601, and a sampled peer's votes fell from 950 to 80 a second. Writes then needed all 67, and took 0.6 to 1.1 s, so the backlog lasted until 652 |
| 44 recoveries of 431 to 518 s, 394 refused samples, 3 incomplete audits, and 1 overloading app | [Old certificates](bugs/old-certificates-saturate-disks.md), fixed since | The replacement of 11 seats waited until 515 for validators to be `ready`, so three amendments came within 20 s. From then on the sampled peers made 13,000 to 21,000 disk reads a second. The 33 had not finished when all validators lost power at 825 |
| 129 recoveries of 254 to 362 s | Phase 2 of the comparison | See below |
| 1 recovery of 242 s after bit flips, reported twice | The same | Phase 2 began again at about 160, 210 and 250, presumably each time that a read found another damaged segment |
| 41 validators that left `ready` | By design, and the same | A longer retention lowers the horizon, which counts as a loss. The manual says so, but the comparison took from 1,030 to about 1,115 |
| 13 full disks | Little margin, and late relocation | See below |
| 29,556 late events, all on the stream of all apps | The replay after a reconnection, and backlogs | Each connection repeats 36 to 91 s of states. Its first new event came after up to 12 s, at about 1,400 to 6,000 events a second. The record does not show whether the gateway or the Python follower sets that rate. Half of the reports follow the partition that ended at 1,491 |
| 239 reads that ended as `overloaded` | A label of the gateway | All were of blob ids at least 86 s past their retention, and timed out without a quorum's denials. The gateway calls a timeout an overload if more than f validators have each refused any request, or answered one after 2 s, during those 30 s |
| 1 post with a dropped grant | The check | It was refused correctly, but the recorder had cut the reason from the long message. It now keeps more |

Three of the unexpected answers were 428 `precondition_required`, for posts without a root that had waited through the stall and another gateway's `synchronize`. That outcome is documented, but the check does not list it.

**Late `ready`.** This confirms the [earlier guess](promise-check-nominal-load.md#the-reports). Phase 2 waits until 66 peers have resolved their earlier votes. An app abandons uploads on 34 validators, which are one more than a validator can do without.
Sampled holders had up to 2,200 overdue votes and gave up 70 to 245 blobs as undecided, where the others had under 370 and 4. That takes the vote window and `HOLDER_TIMEOUT`, so a comparison needs 85 to 140 s with a quorum, and a restart or an amendment begins it again.

| Faults | `ready` | Reports |
|---|---|--:|
| Restarts until 760; a power loss on all until 835; a partition until 926; for some, the longer retention at 1,030 | 1,020, or 1,115 | 50 |
| Restarts until 1,340; a power loss on all until 1,395; a partition until 1,491; an amendment at 1,510; restarts of 22 and then 33 Byzantine validators | 1,650 | 79 |

**Full disks.** The check sizes a disk by the 300 apps' blocks, which are 1,419 MiB in a retention. With its other apps, a validator stored 5.2 MiB a second, or 1,565 MiB, so the factor is really 1.66.
The headroom and the reserves take about 300 MiB more. Eleven validators that had lost no data peaked at 2,290 to 2,336 MiB, within 110 MiB of refusing writes, so a refill's mixed segments need only be relocated a little late.
Validator 14 relocated 120 to 490 records a second while the confirmations occupied its disk. Four of the disks filled after those had ended. The size stays, since it is one of the check's limits.

### What went wrong in the check

- The added replacement of 11 seats made 35 validators changed or not `ready`, so it waited for 115 s. The schedule's test counts only abstentions. That delay is what exposed the old certificates.
- Five of those seats then approved the next draft with their new keys and their old network file, which failed. A host now carries out one amendment at a time.
- The validators' third core did not keep the platform off the other two. In the busiest minute a validator got 1.1 to 1.2 of its 2 cores, and the loop device and the tunnels took 0.6.
- The earlier run's late writes on three starved load hosts did not recur without stolen time, which supports that attribution. No event of chosen apps was late, so the cause of those six stays unknown.
