# The promise check on one machine

## Problem

The check on 100 machines failed, and its fixes had only been tried on small networks. `run-local` has 7 validators and no partitions.
`checks/promises/run-namespaces` runs the same schedule and limits on one machine: 100 validators with little load, or 10 with the nominal load of each.
[promise-check-results.md](promise-check-results.md#checks-on-one-machine) lists what it omits. Like the checker, it was written without reading the implementation.

## Design

| Choice | Reason |
|---|---|
| A network namespace for each validator, not for each group of 11 | Validators limit readers by source address, and the 50/50 partition splits a group |
| Rules on a bridge, and static neighbor entries | The sender must see neither a local error nor a failed ARP request |
| A crash drops the validator's packets, kills it and destroys its sockets | A plain SIGKILL sends a FIN or RST, which a power loss does not |
| The runner is process 1 of new namespaces | Cleanup needs no code. After SIGKILL and after SIGTERM, none of its processes remained |
| For 10 validators, 300 apps with blocks of 61,696 bytes | Each validator gets the nominal 300 fragments of 15,424 bytes a second |
| The schedule is scaled, not copied | A test shows that it is unchanged for 100, and within the bound for each count. With groups of one it has 8 of the 13 Byzantine behaviors; more would need further restarts |
| 20 apps with 512 KiB blocks | 40 apps with 64 KiB blocks took 10 to 12 of 16 cores before most reads began. 20 with the nominal size took 6 to 7 |

The faults keep the order, offsets and durations of the run on 100 machines. Slow disks and clock skew are left out, and a replaced machine is always away for 35 s.

## Counting the holders of hidden blobs

Since `b6faf5a`, a blob that repair has given up leaves `repair_backlog`, and `audit availability` lists only submitted certificates.
So a hidden blob that was never repaired passed every check.

| Option | Outcome |
|---|---|
| Submit the certificate, then audit | Not built: the certificate starts the very repair that is in question |
| `certda get`, with a network file in which only k validators are reachable | Not built: the recorder would have to know which are honest, and a failure names none |
| `GetFragments` through `gnutls-cli` | Failed: the validator closed each connection. The client reported no ALPN name, probably because the name has 73 bytes |
| `GetFragments` through `openssl s_client` | Kept. The checker verifies each fragment's path and index, and each proof's certificate |

On 7 validators, one was cut off from its peers while an app hid a blob, a state and an invalid blob. After 30 s all were `ready` with no backlog, and the audit listed
only the proof. `check_holders` reported that validator for all three, and nothing 30 s after the heal.
With binaries of about `19363fb`, `run-local` passed, and so did 55 s on 100 validators, 33 of them Byzantine.

The rule for the last poll is unchanged. An upload abandoned just before it would be reported, although docs/operations.md allows that backlog.
But nothing is uploaded in the 30 s before the poll, and the last abandoned upload is 210 s before it. On 7 validators with one false claim,
the honest backlogs were empty within 10 s of the upload's start, in three of three trials.

## Runs

All used 16 of the 32 virtual cores of an AMD EPYC machine, with records and disks in memory. Builds and tests ran on the other 16,
except that runs 12 and 13 ran beside each other. Whole runs had a median of 9 to 10 busy cores. Those up to run 8 had at most 16 GiB on the disks and 16 GiB of validators' resident memory.
Run 1 had 40 apps with 64 KiB blocks. The others had 20 apps with 512 KiB blocks, or 300 apps on 10 validators, and a dishonest app every 7 s.
`check_holders` applies from run 9, and `check_disk_space` from run 11.

| Run | Product | Schedule | Abandoned uploads | Verdict |
|--:|---|---|--:|---|
| 1 | `775d9aa` | Last third | 0 | Stopped before the first fault: too little headroom |
| 2 | `775d9aa` | Last third | 0 | Aborted at 505 of 735 s, not checked: 22 restarted validators panicked. One audit had failed |
| 3 | `775d9aa` | Whole | 2 | **1 violation**: an availability audit |
| 4 | `a70148d` | Last third | 1 | Passed |
| 5 | Between `a70148d` and `b6faf5a` | Whole | 2 | Stopped before the load began, for a newer build |
| 6 | `b6faf5a` | Whole | 2 | Passed |
| 7 | `b65df58` | Whole | 3 | Passed, with [saturated cores](#the-slow-end-of-run-7) for the last 5 minutes |
| 8 | `b65df58` | Last third | 2 | Passed. A diagnosis of run 7 |
| 9 | `d505abb` | Whole, 10 validators, disks of 2,560 MiB | 0 | **Stopped at about 640 s**, not checked: [two disks were full](#a-refill-filled-the-disk), and writes waited over 22 s |
| 10 | `d505abb` | Whole, 10 validators, disks of 5,120 MiB | 3 | Passed, but only with the doubled disks |
| 11 | `d2f9055` | First two thirds, 10 validators, disks of 2,541 MiB | 1 | **Stopped at about 810 s**: 6 full disks and 19,126 reports of `check_progress`, in a check of the partial record |
| 12 | `171dacc` | Whole | 3 | Passed |
| 13 | `171dacc` | Whole, 10 validators, disks of 2,541 MiB | 3 | Passed |

Three trials of the tooling are not numbered. One of 55 s on 100 validators and one of 60 s on 10 passed, and one was killed after 25 s as planned.

`19363fb` differs from `b65df58` only in comments, tests and documents. No checked run lost a write or had a wrong or conflicting result.

| Run | 3 | 4 | 6 | 7 | 8 | 10 | 12 | 13 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Load, s | 1,830 | 645 | 1,830 | 1,830 | 620 | 1,830 | 1,830 | 1,830 |
| Blocks, all certified and read back | 36,600 | 12,900 | 36,600 | 36,600 | 12,400 | 549,000 | 36,600 | 549,000 |
| Certificates verified | 73,494 | 26,845 | 73,730 | 73,728 | 26,022 | 1,004,540 | 73,602 | 1,002,212 |
| Invalid blobs; proofs verified | 63; 230 | 22; 94 | 63; 227 | 63; 263 | 22; 88 | 63; 202 | 63; 248 | 63; 247 |
| Writes outside outages and their backlogs: p50, ms | 21 | 17 | 20 | 24 | 24 | 9 | 37 | 14 |
| p99, ms | 240 | 101 | 264 | 1,587 | 134 | 75 | 462 | 208 |
| Slowest, ms (limit 10,000) | 1,205 | 251 | 1,143 | 6,107 | 310 | 1,051 | 1,879 | 1,304 |
| Slowest resumption after each crash of all, s (limit 5) | 3.9, 2.9 | 2.6 | 3.0, 2.9 | 3.1, 2.8 | 2.8 | 1.5, 1.6 | 4.4, 3.4 | 1.2, 1.6 |
| After each 50/50 partition, s (limit 5) | 1.5, 1.0 | 1.0 | 1.3, 0.9 | 1.4, 0.9 | 1.3 | 1.3, 0.4 | 1.8, 0.8 | 1.4, 0.5 |
| Slowest recovery, s (limit 240) | 160 | 164 | 163 | 173 | 172 | 98 | 167 | 113 |
| Highest resident memory of an honest validator, MiB | 217 | 144 | 243 | 327 | 162 | 242 | 236 | 201 |

The slowest recovery is that of a replaced machine, except in run 13, where it follows a wipe. In the last third, the crash of all validators interrupts one.
No run on 10 validators used the code that took 306 s on 100 machines, so they do not show that they would detect that defect.

Runs 12 and 13 were slower than runs 6 and 10. The hypervisor took a mean of 2.4 and 2.9 of their 16 cores, and up to 10, which is the likely cause.

## Findings

| Run | Finding | Outcome |
|--:|---|---|
| 2, 3 | `audit availability` exited with 3 when it began 0.6 s and 2 s after the launch of all validators. Its listing gave up after 5 s, and a quorum was `ready` only after 9 s or more | `77b379b`. Every audit of the later runs succeeded |
| 2 | A validator panicked at its start if its working directory had been deleted. A `git rebase` did that by accident | `7ba98c1` |
| 3 | One blob on exactly 33 validators, beside 11 Byzantine ones, saturated the cores for a minute after the first crash of all. Writes took 0.6 to 0.9 s, as on 100 machines, and 56 honest validators stayed `repairing`. Run 2 had no such blob and caught up in 13 s | `774e755`. In run 6 all honest validators were `ready` 12 s after that crash |
| 3, 4 | With other Byzantine behaviors, such a blob kept a repair backlog on most of the other validators until it expired. At the end of a run that would be a violation | `b6faf5a`. The backlog now clears in about 20 s, and runs 7 and 8 abandon an upload 3 minutes before the end |

These remained in runs 6 to 8, and break no limit:

- After the last third's crash of all validators, the 56 honest ones without the abandoned blob stay `repairing` for 60 to 80 s. Writes have caught up after 15 s.
  The checker counts those validators as faulty for reads, so it would excuse an unavailable read in that minute.
- A read by the id of an expired blob can wait the whole 30 s and end as `unavailable`: 9 to 20 times in a whole run.
- In run 7, seven validators certified the same invalid encoding of 16 MiB within 10 s. Elsewhere one or two did.

### A refill filled the disk

With 10 validators the steady use of a disk is 1,650 to 1,850 MiB. A validator reports a full disk at about 2,370 MiB of 2,541.

| Run | After a disk loss | Outcome |
|--:|---|---|
| 9, 10 | The refilled blobs shared segments with new writes, and stayed for a further retention. Use reached 3,240 MiB in run 10 | `d2f9055` [relocates](relocation.md) live records. A full disk became a violation |
| 11 | The refill was one segment of 1.1 GiB. Copying it filled the disk before anything was freed, on all 6 refilled validators, for up to 200 s | `171dacc` |
| 13 | Use peaked at 2,179 MiB | |

### The slow end of run 7

From about second 1,520 to the end, the cores were never idle, and writes took 0.1 to 0.5 s at the median. About 10 cores stayed busy for 10 s after the last read,
against 1 in runs 3 and 6. The onset coincides with an invalid encoding of 16 MiB, which suggested a repair loop. But that blob was certified once, after 24 s,
and the validators' memory and disk use matched run 6.

The sampler then counted time stolen by the hypervisor as busy. In the first minutes of run 8 that was 2 to 4 of the 16 cores, and later mostly under 1.
Run 8 had the same binaries and faults, and no slow end. So contention on the host is the likely cause, but it was not measured during run 7.
`usage.jsonl` now has both numbers, and the CPU time of each role. Run 12 had no slow end: from second 1,560 to 1,800, honest validators took 4.8 cores, Byzantine ones 2.6 and all clients 2.0.

## Findings of the [reviews](independent-reviews.md)

- **Review 7, finding 6** (certain). With 10 validators, the promise check runs 8 of the 13 Byzantine behaviors. It lacks `lying-repairer`,
  `repair-flood`, `wrong-index-fragments`, `catch-up-lies` and `invalid-votes`. *Outcome:* Open. That run does not replace the one with 100.
- **Review 7, finding 16** (by calculation). With the default load and 100 validators, 320 MiB is 3.4 times the honest apps' retained 94 MiB. So
  `check_disk_space` would probably pass there without relocation. *Outcome:* Open. The run with 10 validators, at 1.8 times, is the one that tests
  it.
