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
