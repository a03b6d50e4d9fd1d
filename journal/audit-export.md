# The audit export, and replays that miss blocks

## Problem

Format version 1 wrote and synced two files a block: 52 million a day at nominal load. A resume read the last certificate file, and a verification
needed every file, so nothing could be archived. And a replay counted expired blocks as a success: an auditor that fell behind the retention
exited with 0, as if it had checked them.

## Options for the format

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Segment files of our own records | The smallest, but every program that reads an export would need our decoder |
| SQLite | A C dependency, and archiving means copying rows out of a live database |
| One series of files for each app | 300 syncs a checkpoint, and 300 series to archive |
| One series of tar archives, with the entries and the manifest of version 1 | Chosen. One sync a checkpoint. `tar -xf` gives the old layout, so old readers work and one checker serves both versions. It costs about 1.5 KB a block in headers and padding |

- **The sealed name comes last.** If a part were renamed before the manifest moved on, a script could archive it, and a crash would leave a manifest whose open part is gone.
- **The manifest has each app's last header**, so a resume reads no sealed part.
- **Files of version 1 do not move.** Moving them into a part would take one rename for each app, with a crash possible between any two. Two atomic writes upgrade the manifest instead.
- **An absent oldest part is exit code 4** unless `--from` accepts it, because a lost part looks like an archived one.
- **A part may hold no unlisted or repeated entry.** Extraction would otherwise replace a verified file with an unverified one.

## Measurements

Release builds of `8c8d821` and of version 2, alternately, three runs each, against the same 4 validators on one virtual disk. The machine's 32 cores were
shared, at a load average of 59 to 82, so the CPU times say more than the wall times. All times are in seconds.

| Blocks | Version | Export | Its CPU time | `verify-export` | Its CPU time | Files | On disk |
|---|---|---|---|---|---|---|---|
| 23,673 of 1 KiB, 20 apps | 1 | 6.0, 16.1, 11.0 | 29.5, 78.0, 47.3 | 0.8, 1.0, 1.8 | 5.8, 5.5, 4.8 | 47,347 | 188 MiB |
| | 2 | 2.1, 2.4, 3.1 | 6.3, 5.4, 5.3 | 1.0, 1.1, 2.2 | 5.3, 4.6, 4.2 | 2 | 58 MiB |
| 300 of 4 MiB, 2 apps | 1 | 6.0, 2.7, 4.0 | 10.6, 7.9, 7.2 | 0.9, 0.9, 1.1 | 1.9, 1.9, 1.6 | 601 | 1,202 MiB |
| | 2 | 3.2, 2.9, 3.3 | 4.9, 4.3, 4.7 | 0.5, 1.0, 0.6 | 1.8, 1.7, 2.0 | 3 | 1,201 MiB |

A replay without an export took 2.6 s (CPU 4.9 s) and 2.0 s (4.2 s), in one run each. Verifying small blocks took longer in each pair,
probably because one thread indexes the part first. Large blocks on a disk that is faster than one writing thread were not measured.

## Missed blocks

| Option | Verdict |
|---|---|
| Stop at the first expired block | A follower would then lose the retained blocks too |
| A flag that accepts every expiry | It would sit in a scheduled job for ever, and hide each later gap |
| Go on, exit with 4, and let `--from oldest` accept only the blocks before the first retained one | Chosen |

An export remembers its gaps, since the run that met one may have been killed before it could report it.

## What failed

Adjacent expired ranges were merged in a part's manifest, as version 1 did. That left the first range's certificate as an unlisted entry, and
the part failed its own verification. The test of a paused follower found it. Ranges are now merged only in the export's manifest.

A power loss was not tested: the tests kill the process, and tear or truncate the open part.

## Findings of the [reviews](independent-reviews.md)

- **Review of the auditor, finding 6**. `verify-export` counted entries of `invalid_sequences` outside the exported range as proven findings, so an
  edited manifest could accuse an app. *Fix:* It rejects the manifest. *Test:* `export_resumes_after_a_kill_and_reveals_tampering_offline`.

## Checked by the [reviews](independent-reviews.md)

- **Export.** A failed write ends the replay before the next manifest. (Review 4)

## Parameters of the implementation

A follower gets blocks from a [subscription](../docs/sdk.md#following-apps). It asks a quorum about equivocations and pending states every 10 s, for at most 30 apps a second.
At a signal, a follower exits with 3 if it is still in such a wait, or has not reached every state that may have been acknowledged before its start.
A replay reads ahead by 16 MiB for each core plus 48 MiB, at most 1 GiB, and briefly more when blobs grow.

With a retention, `--all` reads the chains in slices of up to 512 blocks, oldest first, so that no app's blocks expire behind another's.

An expired range ends at the certificate that shows its expiry, which may be past `--to`, or before a state that is still stored. If no validator has one, the range is
unavailable (exit code 3); continue with `--from`.

A part is sealed at `--part-size`, after `--part-duration`, at 125,000 blocks, and at the end of a run. The export is synced about once a second.
On a resumed export, a `--from` outside it or a `--to` before it is refused, and so is `--from oldest` if the export began after a retained block.
With `--all`, a later run's higher `--from` only accepts gaps: every app continues where it ended, and a new one starts at 0.
