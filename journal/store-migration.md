# Migrating the store to format version 2

## Problem

Chained votes and completions changed `AppState` and `Record`, and removed the list of uncertified blobs. A directory of
`8c8d821` must still open whole and with no lock loss: all validators are upgraded at once, and if more than `f` report a
loss, none of them votes again without `--recover`. A blob whose certificate an app hid before the upgrade must still be completed,
although version 1 stored no vote for it, and no signature of the app.

## Decision

The migration has no writes of its own. `Index::load` decodes the old entries and marks them as changed, and the first ordinary
checkpoint stores them in its atomic batch. Appends already wait for that checkpoint, and the format mark is already saved before it.
So the existing crash and full-disk rules cover the migration, and the release refuses the directory before it can meet a new record.

| Part | Conversion | When |
|---|---|---|
| Checkpoint, app states | Decoded in the old layout; locks become `Loss` | At the start |
| Table `u` | One read of the blob header for each entry gives the app; it becomes an unsigned vote | At the start |
| Records in a version 1 segment | A fragment or promise that no certificate covers becomes an unsigned vote | In every replay or rebuild |
| Blob entries | A first byte tells the layouts apart | When written, or by the [usage pass](usage-counters.md) |

## Options that were rejected

| Option | Why not |
|---|---|
| Rebuild the index from the segments | It reads the whole log, and loses the heads, grants and locks of expired segments, which is a lock loss |
| Rewrite every blob entry at the start | The start would grow with the history, and the batch would not fit in memory |
| Collect candidates during the replay, and convert them at its end | A rebuild checkpoints as it goes, so a crash would lose the candidates. Applying each record to the app's state needs no second list |
| Treat a segment with a damaged header as version 1 | Tried first. The bit flip test failed, because fragments in a new segment became votes. Such a segment now has the version of the one before it, or of the checkpoint |

## Measurements

`store_benchmark fill` of `8c8d821` with 1,000,000 blobs, then `read` of this code, on a 32-core machine with a load average of 60 to 80.

| Case | Result |
|---|---|
| Start after a kill | 126 ms for the release; 114 ms with the migration |
| 13 SIGKILLs, 5 ms to 3 s after the start | No lock loss; all 1,000,000 blobs counted; 5,000 sampled fragments and states read back |
| The release on the migrated directory | `format has format version 2, and this build reads version 1` |

## The cost of larger app states

A checkpoint rewrites the whole entry of each changed app. `store_benchmark checkpoint` changes all of 300 apps before each of 30
checkpoints (one run, on the same loaded machine):

| Locks, votes of each app | Checkpoint, p50 and worst | Slowest lookup during it, p50 | Index files |
|---|---|---|---|
| 1, 0 | 9 ms, 18 ms | 3 ms | 0.3 MB |
| 8, 8 | 15 ms, 40 ms | 4 ms | 3.5 MB |
| 128, 0 | 79 ms, 282 ms | 16 ms | 27 MB |
| 128, 300 | 134 ms, 324 ms | 38 ms | 49 MB |

The cost is linear in the state, and the last row needs every app at its limits. Commits do not wait for the index. An entry for each lock and
vote would make this row cheap, but needs a comparison with the previous state and a tombstone for each, so it was not built.

## What each part of version 1 becomes

The first start converts a version 1 directory in memory, and its first checkpoint stores the result. A crash at any point only repeats
that work. The upgrade is no lock loss, unless the files' owner, mode or label changed since the last start of 0.1.0, and it rewrites no segment. It cannot be undone: afterwards, release 0.1.0 stops with
`format has format version 2, and this build reads version 1`.

| In version 1 | Becomes | Cost |
|---|---|---|
| A lock | A `Loss` lock, since it may or may not be a vote | |
| A promise that no certificate covers | An unresolved vote without the app's signature, so that a hidden certificate's blob is still completed | One small read for each, at the start |
| A blob entry, which lacks the size | Part of the usage counters | One small read for each, 1,024 a second in the background. The validator reports no usage until the last |

## Versions 2 and 3

From versions 2 and 3, locks and replacements stay valid, intents count as confirmed, an app's fence stays in force, and its cancellations apply until its first mark.
