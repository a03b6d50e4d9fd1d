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
