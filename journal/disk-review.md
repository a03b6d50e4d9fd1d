# An independent test of several disks, the rebuild, and lazy key proofs

## Method

Each validator was a process with three tmpfs mounts, and a vote window of 6 s, on a 32-core machine at a load average of about 100. Four apps wrote
blocks of 0 B to 3 MiB through a gateway, and every confirmation was recorded. After each fault, as soon as `/ready` returned 200, that validator
alone was asked for its fragment of every confirmed blob, and each was verified. A run ended with `audit availability --all`, and a read of the confirmed
blobs from only `k` validators. The steps were those of the runbook, without systemd. No run cut the power or froze a disk.

| Scenario | n | Checks after `ready` | Blobs read from `k` |
|---|---|---|---|
| Every disk of every validator replaced in turn | 4, 7, 10 | 16, 28, 40 | 1,516, 2,581, 3,614 |
| A directory emptied, another validator's, an old copy, linked twice, nested, read-only, full, with foreign files, unlisted and listed again. Old data beside current directories, and the reverse. A lost index with a lost directory. 25 kills around a retirement | 4 | 19 | 3,688 |
| A retention of 60 s: expiry while a directory is away, 50 kills after a recovery, 40 unmounts | 5 | 11 | 575 |
| Rebuilds beside two liars, of seven kinds, and three invalid encodings | 10 | 4 | 399 |
| Data of the last release, moved to a new directory; then a lost index, directory and data directory | 5 | 8 | 308 |
| Zeroed sectors, kills during a repair, and a kill of all validators with one lost directory | 4 | 4 | 1,012 |
| A gateway with 900 apps: restarts, revocations, new grants and delegations, of apps with and without an earlier write | 4 | 1 | 899, a fifth |

No confirmed blob was lost, no answer was wrong, and no write failed but those of revoked and replaced keys.
The replacements at n = 10 ran after the fixes below, and the other runs before them. The second and third rows were repeated afterwards.

## Faults

All five came from reading the code. Each has a test in `tests/store` that failed before its fix.

| Fault | Fix |
|---|---|
| If a segment directory failed one `open` and passed the next, a check skipped the segment and recorded no damage. A relocation then dropped its live records, and no repair started | The check fails, and is repeated |
| With the mount points of the data directory and its only segment directory exchanged, the validator recovered and voted on the wrong disk. Exchanging them again was a rollback that only a peer's certificate revealed | A data directory with a marker fails the start |
| The same with all disks unmounted, since only a readable marker failed the start | An unavailable directory fails it too |
| The batched read opened only the data directory, so each fragment of a moved segment took a read of its own | It looks the segment up |
| A start deleted every `incoming-*.tmp` | Only the names that a transfer uses |

## What remains

- A copy of a segment directory is not verified at the start, so the scrub is the first to find its zeroed sectors. The runbook now has `--recover` for that.
- With `--recover` and all disks unmounted, or with no segment directory, a run on an empty mount point is still recorded nowhere.
