# The store's index and recovery

The formats are in [docs/storage.md](../docs/storage.md), and the write path in
[disk-write-method.md](disk-write-method.md). Every figure here comes from **a shared machine** (32 cores,
load average 90 to 195) and a single run, so the times are pessimistic and noisy.

## Problem

14 days are 363 million blobs, with random ids. T14 wants flat memory and a vote within 3 s of a restart.
T8 leaves 341 bytes a block for framing and index. 100 validators share one disk in the benchmarks, so
the index may add few syncs and threads.

## The index engine

`experiments/disk-index` writes a block's three entries in durable batches of 3,000 blocks, with an
8 MiB cache, and exits without closing. CPU includes the generator.

| Engine | Blocks | CPU a block | Written a block | Size a block | Peak RSS | Reopen |
|---|---|---|---|---|---|---|
| redb 5 | 0.6 M | 26.9 us | 8,473 B | 395 B | 14 MiB | 4 ms |
| fjall 3.1, 8 MiB memtable | 3 M | 14.5 us | 930 B | 165 B | 299 MiB | 189 ms |
| **lsm-tree 3.1**, fjall's engine, used directly | 3 M | 23.3 us | 2,044 B | 165 B | 21 MiB | 62 ms |

- redb rewrites a page for each random key, already at a fifth of the size, and its files alone break T8.
- fjall is cheapest in CPU, but peaked at twice the whole validator's budget. The cause was not traced,
  and more tuning might lower it. Its journal also repeats the segment log, and it rotates only at 64 MB,
  a constant.
- The segment log already is a write-ahead log. So the store keeps its own overlay, and a checkpoint
  becomes one sorted table in lsm-tree: no journal, no memtable, one thread. Filters and block indexes
  are partitioned and unpinned, so they live in the bounded cache.

The aim of a few microseconds a block is missed: merging costs more than that.

Two things in lsm-tree needed work, both found by reading its source:

- Its leveled strategy makes the first level four tables large. With 64 MiB tables, each 2 MB of
  checkpoints would rewrite up to 256 MB; with small tables, 14 days would be tens of thousands of files.
  A strategy cannot be written outside the crate, so the store picks whole levels to merge and passes them
  to the library's `PullDown`. That type is public but undocumented, hence the exact version pin. The cost
  is room for a second copy of the index, about 1% of the disk, and a last-level merge that will take
  minutes at 363 million blobs. Merges of fresh checkpoints do not wait for it.
- It writes a checksum of its manifest and never checks it. The store does.

## Long history

`store_benchmark fill`, which exits without closing, then `read`. The index was in the page cache;
fragments and certificates are read from the disk.

| Blobs | 1 M | 10 M | 363 M, extrapolated |
|---|---|---|---|
| Peak RSS while filling | 36 MiB | 47 MiB | not measured; see below |
| Peak RSS after open and 20,000 lookups | 18 MiB | 19 MiB | |
| Index | 163 MB | 1,632 MB | 59 GB in about 900 tables |
| Open after the unclean stop | 46 ms | 155 ms | |
| Status of a stored blob, p50 / p99 | 15 / 69 us | 20 / 52 us | |
| Status of an absent blob | 4 / 17 us | 9 / 22 us | |
| Fragment | 82 / 1,400 us | 77 / 535 us | |
| State certificate | 117 / 1,600 us | 113 / 539 us | |
| Fill rate | 39,000 records/s | 45,000 records/s | |
| CPU a block of the whole fill, with encoding and channels | 49 us | 76 us | |

Three things still grow with history. Each table keeps its top-level block index in memory. Each segment
has an entry in memory, and is checked at open: 5,600 of them at 14 days. And each sixfold growth adds a
level, so one more filter probe for every new blob and one more round of merging; at 10 M these were the
two largest costs in the fill's profile. The index will not fit in the page cache at 363 million, so a
lookup will then cost a disk read or two. The tail replayed above was under 1 MB; at nominal load it is up to
64 MiB.

## Bytes a block (T8)

Records are 16,159 bytes and three frame headers 87. With the index, `store_benchmark load` measured
16,361 bytes a block after 15 s, and 16,422 after 45 s, when unmerged checkpoints repeat the app states.
That is 3.13 times the payload.

An index from segment to entries, for expiry, was estimated at over 100 bytes a block, which does not fit.
Instead an entry counts as absent once its location is gone, and a sweep removes dead entries at a rate
tied to the writes. The same sweep handles damage whose record cannot be identified.

With a 15 s retention the disk held 27 s of writes: the 5 s clock allowance, the promise slack and the
segment granularity are large beside so short a retention.

## Torn write or lost lock

Treating every bad last group as torn can forget a synced lock. Treating it as damage makes a power loss
on more than f validators halt the network. Three things separate the cases:

- Each frame says how many records, and how many state records, precede it, so the next intact header
  tells what a gap held.
- Each frame gives its index in its group, so a later group proves that a gap had been synced.
- Space is written once, so a torn write leaves a sector of zeros, and a flipped bit does not.

The usual rule, to cut the log at the first bad frame, is unsafe here: a damaged fragment would take the
synced lock behind it along. Recovery keeps every intact frame and starts a new segment.

The seeded crash test found one bug in this: a segment whose own header was torn counted as truncated.

## Detecting a restore

The inode and birth time miss a copy over the existing file. The change time catches it, but a file cannot
contain its own, so the mark records that of a second, empty file. `rsync` skips unchanged files, so each
start writes a new one. The price is a needless full pass after `chown -R`.

## Expiry and the clock

A limit on how fast the expiry time may advance is safe, but never catches up after downtime. Certificates
close the gap: a quorum accepted their timestamps, so they prove that the time has passed.

Raising a segment's expiry when a promise is indexed races with deletion, because the promise may still be
in the buffer. Keeping every segment for a fixed slack, and refusing promises beyond it, has no race.

## Findings of the [reviews](independent-reviews.md)

- **Review 1**. The first fragment's timestamp was evidence for the expiry clock, but a refused proposal's fragment is dated by the validator's own
  clock. A new validator with a clock ahead saved a horizon in the future, and later voted for fragments that it dropped within seconds (S2, S13).
  *Fix:* A fragment counts only after a whole retention period without a certificate. *Test:* `tests/store/expiry.rs`. A clock that was ahead for a
  whole retention period, on a store without any certificate, still moved the horizon for good. That is fixed too, as finding 3 of review 2. Its test
  passed before the fix at first: the horizon reaches the disk only with a checkpoint, which the test had not forced.
- **Review 2** (S13, S2). Expiry took the first fragment's timestamp as proof of the time, and a refused proposal's fragment carries the validator's
  own time. On an empty disk, a clock that was ahead moved the horizon for good. With the clock corrected, the store dropped new fragments and
  certificates early. *Fix:* That timestamp counts only after a whole retention period without any certificate. Ignoring it altogether was rejected: a
  store without certificates would never expire anything.
- **Review 2** (S13). Expiry without a checkpoint freed only segments that a checkpoint of the same process covered. A validator that started on a
  completely full disk never resumed. *Fix:* The loaded checkpoint counts too, unless locks were lost: a tombstone could then hide the only sign.
- **Review 2, finding 1** (from reading). `report_lock_loss` makes only its first caller wait for the mark. A second caller can append a certificate
  that hides the evidence, and a crash before the mark is synced then restarts under S9. Fixed. *Fix:* Every caller waits until the mark is durable.
  *Rejected, or still true:* Writing the mark on every call could set it again just after the full pass had cleared it.
- **Review 2, finding 3** (from reading). A store that sees no certificate for a whole retention period still trusts its first fragment's timestamp. A
  store with lost locks that starts on a completely full disk still needs its operator. Fixed. For the clock: *Fix:* Until the first certificate the
  horizon is provisional. That certificate resets it, and an earlier fragment lowers it. The cache of recent fragments is cleared then, or a vote
  could rely on a deleted one. *Rejected, or still true:* Never expiring without a certificate: a disk full of uncertified fragments would have no
  room for the first one. For the full disk: *Fix:* Deleting the anchor records a lock loss without any free space, so expiry may then hide the other
  signs. *Rejected, or still true:* A reserved file could be taken by another process once released. Rebuilding a lost index still needs room.
- **Review 2, finding 9** (from reading). A group that was partly written to a full disk is written again to the next segment. After a crash before
  the checkpoint, the repeated counts can look like lost locks, which costs a full pass. Fixed. *Fix:* The replay recognizes a group that starts again
  in another segment, and forgets the first attempt's missing frames. *Rejected, or still true:* The simulated disk wrote all of a group or nothing,
  which hid this. It now writes the blocks that fit.
- **Review 2**. Each of its findings 1 to 3, 5 and 9, and the next one, was reproduced first: its test failed before the fix. The tests are in
  `certda-store`'s `expiry.rs` and `capacity.rs`, and in `certda-validator`'s `catch_up.rs`, `voting.rs` and `repetition.rs`.
- **Review 2**. A tombstone's rename fails for lack of space. *Fix:* The segment was deleted, and any restart before the next checkpoint reported lost
  locks. It is now emptied, and the rename is repeated. *Rejected, or still true:* A crash between those two calls still costs a needless full pass.
  Its test passed before its fix at first: its simulated power loss usually undid the unsynced deletion. It now includes a plain process kill.
- **Review 4, finding 1** (certain, and very improbable). S13 on one validator. `expire_entries` computes its target under one index lock and applies
  it under the next. Suppose a store has seen no certificate for a whole retention, its clock is ahead, and its first certificate is committed between
  the two. The fold resets the provisional horizon, and `advance_horizon` restores it for good. Once the clock is corrected, fragments expire early.
  *Remedy:* One lock for both steps, or stop when the clock ceases to be provisional. Finding 1 is fixed in `6f9fc02`, by one lock for both steps. Its
  regression test commits from a hook of the in-memory disk, and fails on the old code.
- **Review 6, finding 3** (certain). The checkpoint gained a byte under the same format version. By the code, an older data directory reads as a
  damaged checkpoint: a rebuilt index and lost locks, not the refusal that [formats.md](../docs/formats.md) promises. No golden test pins the store's
  formats. *Remedy:* Committed fixtures now [pin the stored formats](../tests/vectors/README.md#tests-that-pin-the-formats). Their tests fail without that
  byte, after each of 7 other changes to the store's formats, and with changed key, log and export formats. The version stays 1, since nothing is
  released: a directory from before that byte still rebuilds its index and loses its locks.

## Checked by the [reviews](independent-reviews.md)

- **Power loss.** A torn last group is no lock loss: a loss counts as damage only if no sector of it is zero or a later group follows it. A restart
  opens a new segment. Segments, the mark and its anchor are synced with their directory. This assumes atomic 512-byte sectors, since a commit
  rewrites the last block. (Review 1)
- **lsm-tree 3.1.14.** Its source syncs each table, each version file, `current`, and their directories. (Review 1)
- **Expiry.** With a certificate stored, neither a jumped clock nor one party advances it. (Review 1)
- **lsm-tree 3.1.14.** An ingestion syncs its table, the version file, `current` and their directories before it returns. `write_batch` is atomic and
  durable. The library's comment says that `PullDown` serves only its own tests, so review it at each upgrade. (Review 2)
- **Full disk.** The sign of a loss is durable before any tombstone. Only the same group in another segment resets the replay's counts. (Review 4)

## Parameters of the implementation

`append` copies records into a buffer. `commit` writes the buffer as one group and syncs it once; a
vote leaves only after that (S2). A failed sync stops all later commits.

`maintain_storage` runs once a second on another thread. It folds committed records into an in-memory overlay.
Every 10 s, 12,000 records or 64 MiB of log it writes the overlay to the index as one atomic
checkpoint. It also extends the active segment by a few seconds of writes, and starts a new segment at
1 GiB, or at a 32nd of a disk under 32 GiB. Each validator offsets these periods by its index, so that they do not all sync and delete at once.
A restart loads the checkpoint, replays the log after it, and starts a new segment.

A full disk still opens and serves reads, and accepts writes again within a second of having free space.
Expiry goes on without free space, after a lock loss too. Only the rebuild of a lost index needs free space first.

A 512 KiB block among 100 validators takes 16,246 bytes of log and about 125 bytes of index, or up to
225 with a retention of seconds, whose frequent checkpoints repeat the apps' states. A merge
of index levels needs space for a second copy of them while it runs, and a clean shutdown waits for it.

Deleting the anchor records a lock loss when the disk has no space for a new mark.

Expiry does not trust the wall clock alone (S13). Its time never passes the wall clock, advances with
the monotonic clock, and jumps only as far as a stored certificate proves. So after downtime a validator
keeps expired data until it sees a newer certificate. A store that holds no certificate at all trusts the
timestamp of its first fragment, but only after a whole retention period, and only provisionally: the first
certificate, or an earlier fragment, takes that time back.

### Testing and measuring

`MemoryDisk` runs the same store logic with seeded power loss, restores, bit flips, a capacity and I/O
errors. Its `set_file_content` and `set_index_entry` feed arbitrary bytes to every decoder above.

```sh
cargo build --release -p certda-store --example store_benchmark
benchmark=target/release/examples/store_benchmark
$benchmark fill /tmp/history --blob-count 10000000   # about 9 GB
$benchmark read /tmp/history --blob-count 10000000
$benchmark load /tmp --seconds 30 --retention 15s    # 100 stores at nominal load
$benchmark maintenance /dev/shm --retention 40s      # CPU of checkpoints, expiry and the scrub
$benchmark checkpoint /tmp                           # 300 apps with up to 128 locks and 300 votes
```

With `--network FILE --validator INDEX`, `fill` writes an empty data directory that the real validator can
start on. Its certificates have filler signatures, so peers refuse them.

## Details of release 0.3.0 that the manual omits

A start moves other programs' files that are named like `index/tables/*` or `index/v*` to `index/foreign-*`, and keeps all others.
Segments use `O_DIRECT` and `fallocate` where the file system has them. A segment preallocates at most 64 MiB, or a 64th of the disk.
On a tmpfs with 4 GiB free it only extends the file, and reserves no memory ahead.
A start also indexes earlier segments that the checkpoint does not list, such as restored ones.
A full disk rebuilds a lost index in memory, up to a million entries, which is about three for each block.
A later vote within the slack of the retention reuses a stored fragment. One beyond it stores a new copy, so no app can pin a segment.

A scrub pass covers what the log held when it began, and continues across restarts. It reads a sixteenth of `limits.scrub_bytes_per_second`,
or up to the limit to finish within a day. At the default, a pass over 14 days of nominal load (5.9 TB) takes 49 hours.
Without an intact `epochs`, nothing expires until the validator has learned the epoch in `format` again.
