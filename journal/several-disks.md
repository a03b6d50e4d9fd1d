# Several disks

## Problem

3,000 apps need about 60 TB on each validator, and the store had one directory. A striped volume gives the space, but each failed disk then
costs all 60 TB and every lock. The aim was that a disk costs only its own fragments, whether it fails, is unmounted, swapped or rolled back.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Outcome |
|---|---|
| Start each segment on the emptiest disk | No copies. But the log's tail has locks, so the failure of any disk is a lock loss a share of the time, and its rollback is silent. Each disk's sync is in the votes' latency, a hard disk's too |
| Fragments on the further disks, and all else in the data directory | Two syncs for a commit, and a replay that must match two torn tails: a lock whose fragment is missing |
| One store for each disk, with blobs assigned by id | An added disk changes the assignment, and a commit syncs every disk |
| **Commit to the data directory, and move closed segments away** | The write path and the replay are unchanged. Each moved byte is written twice and read once more |

A segment moves only once a checkpoint covers it, so the index has all its locks. The file never changes afterwards, so a rollback can only
remove files, and a listing shows that. The loss then takes the path of a deleted segment: damage, the sweep, the missing list, repair.

The price is that the data directory's disk takes the whole ingest, as it does with one directory, and that its loss still loses the locks.

## Decisions

| Question | Choice | Why not otherwise |
|---|---|---|
| Where is a segment? | The listings say. The index only records that it *may* have moved, before the copy starts | A stored directory would break when two disks change their mount points |
| Its name | The id and the salt | A new data directory uses the ids again. Reading 60,000 headers would take minutes on hard disks |
| An empty mount point | A marker file that only `--init-directory` writes | A validator that marks a directory at first sight cannot tell a new disk from an absent one |
| An exchanged data directory | Each marker has the log's id and latest checkpointed segment. A mismatch is a lock loss | With one directory, a rollback or a return to the original is silent |
| When to move | While the target is no fuller than the data directory, within 2% | No directory needs to know another, and a slow or full one simply takes less. Moving everything would leave one of two equal disks empty |
| Which segment | The oldest | The newest would copy half as much with two equal disks, but send the followers' reads to the slower one |
| Retirement | Back to the data directory, from which the others take it | A direct move saves one copy, and needs two directories' workers to agree. The last directory needs this path anyway |
| A file that the index does not know | Kept, and indexed by the next start. It is removed only if a checkpoint recorded its expiry, or an intact copy exists | After a rebuilt index, "unknown" does not mean "expired" |

## Hazards

| Hazard | Remedy |
|---|---|
| A check removes a fresh copy as a duplicate, and the transfer then removes the source | One lock for a directory's checks and transfers |
| Two paths name one directory, so each sees the other's files as duplicates | A file lock on the directory |
| A killed process leaves the copy's name unsynced, the next one removes the other copy, and the power fails | A directory is synced when it is opened |
| A read looks a segment up just before it moves | It looks again after a missing file |
| A stalled disk blocks a checkpoint | Its I/O is in a task of its own, and never under the index's lock |

`tests/store/directory_crashes.rs` fails each write of a transfer in turn, on each of three disks, and then cuts the power.

## Measurements

Four validator processes each had three XFS images of 500, 500 and 1,500 MB in memory, on a busy 32-core machine. 20 apps posted 200 KiB a second each for 280 s.
The steps were those of the runbook, without systemd. All 5,600 writes succeeded, the slowest in 92 ms, and all four validators held every blob at the end.

| Event, one validator at a time | Noticed after | `ready` again after a further |
|---|---|---|
| `xfs_io shutdown`, then a new disk without a restart | 1 s | 2 s, with 1,511 fragments repaired |
| Unmounted at a start. The mount point stayed empty | At once | 9 s |
| `fsfreeze` | 30 s | 3 s |
| A retirement | | Nothing was lost |
| An empty data directory | The start failed | With `--recover`, it kept the other disk's segments |

The three directories ended 19, 20 and 26% full on the first validator, and 22, 30 and 33% on the second.

The longest history so far was 10 million blobs. Ten times that needs 83 GB and did not fit, so `scripts/bench-history` ran on 24.1 million, in one directory in memory.
The validator peaked at 105, 94 and 96 MiB, and voted 1.8, 1.6 and 4.5 s after `kill -9`, at a load average of up to 750. 60,000 segments were not tried.

## What remains

- A lost data directory makes the next start read every segment before it listens.
- After a loss, the sweep visits the whole index, at up to 524,288 entries a second, before the validator is `ready`.
- A segment that returns after repair has replaced its records keeps its space until it expires.
