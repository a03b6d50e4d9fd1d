# The app's write-ahead log

## Problem

An app that signs two headers at one sequence can block that sequence for good. So a header and its
block must be durable before the header is signed, and that sync is on the path from "block ready" to
"certificate in hand". At nominal load the logs write 157 MB/s, on one machine to the validators' disk.

## Layout

Only one proposal is ever pending, so the log needs no history. It has two slots, overwritten in turn.
A record holds the head certificate, the pending header and the block under one BLAKE3 checksum, and the
valid record with the higher generation wins. There is no compaction, and one sync a block.

- A torn record was never signed, and is ignored. Keeping its intact header without the block would
  leave a proposal that nobody can finish.
- One slot would be safe too, since the validators are asked on start. But a torn write would then
  destroy the previous block, and recovery would depend on a retrieval.
- A record that a killed process wrote but did not sync is readable from the page cache. Both files
  are synced when they are opened, or a power loss could erase a header that was sent after the restart.
- The blocking write of a dropped future keeps running. It owns the log's lock, so it cannot land after
  a later record.
- `post_state` logs the block only if the network has a retention. Otherwise the validators keep it.

## Write method

`experiments/wal-write`, `wal-write /tmp 300 8`, three runs. 300 threads each write a 516 KiB record a
second to ext4 on a virtual disk. The four methods run at once on 75 threads each, so they see the same
disk. Latency includes 0.4 ms that stands for the encoding. The 32-core machine was shared, at a load
average of about 115, so only the comparison means much.

| Method | p50, ms | p99, ms | CPU p50, us |
|---|---|---|---|
| Append | 3.84, 3.74, 3.91 | 15.9, 15.3, 28.2 | 515, 574, 600 |
| **Overwrite in place** | 3.26, 3.22, 4.01 | 14.1, 10.9, 24.7 | 320, 378, 400 |
| Overwrite with `O_DIRECT` | 3.51, 3.31, 3.89 | 16.1, 12.3, 25.8 | 327, 423, 371 |
| `O_DIRECT`, block written during the encoding | 3.41, 3.22, 3.24 | 18.6, 16.3, 26.8 | 348, 421, 383 |

The buffered overwrite had the lowest p99 in every run, and is the simplest. Two guesses were wrong.
`O_DIRECT` saves no CPU here: it replaces the copy into the page cache with a copy into an aligned
buffer. And overlapping the block with the encoding hides at most the encoding, but adds a second write
that queues behind other apps' writes, which costs more at p99. Overlap was not measured for large blocks,
where the encoding is longer.

The slots are filled with zeros when they are created, so that an app's first two blocks are overwrites too.

## Was the last post returned?

Nothing is written after a certificate, so after a restart the last record always looks pending. The same
content might then be a retry, which must not post twice, or a second identical block.

| Option | Cost |
|---|---|
| Always a retry | Running `certda post` twice with one file yields one state |
| Mark each certificate at once | A write for every block; a crash before the app records the result posts twice |
| **Mark in `flush`** | None while posting. After a crash the last post counts as unknown, which it may be |

That could drop an equal block, so a call without a sequence now [syncs a mark too](bugs/exit-without-flush.md).

## Stale logs

A log cannot show that it is current, so every start asks the validators. The first version took a
quorum's view. That can miss a lock held by `f` or fewer validators, which is what a crash in mid-send
leaves. Waiting for more answers on every start would let a paused validator delay every `certda post`.
The writer now waits up to 250 ms more only when its log is missing or the quorum is ahead of it.

When the log has one header and the validators have locked another, the writer finishes the most widely
locked one. If that blob cannot be retrieved it stops, and does not fall back on its own header: the
fallback turns a state that identical bytes can repair into a permanent split of the locks.

## Kill test

`certda post` of random 512 KiB blocks on 7 validator processes, with `SIGKILL` 0 to 12 ms after the log
file changed, followed by a post of the same or other content.

| Log after the kill | Kills | Blocked sequences | Equivocations | Stops that asked for the same bytes |
|---|---|---|---|---|
| Kept | 530 | 0 | 0 | 0 |
| Deleted | 216 | 0 | 0 | 5, each resolved by them |

Every state that a post had printed was at its sequence afterwards, and `certda audit replay` passed.

## Findings of the [reviews](independent-reviews.md)

- **Review 3, finding 4** (from reading). After a failed sync of the write-ahead log and a restart without a reboot, the page cache can show a record
  that is not on disk. The writer also asks the validators for its pending proposal. Finding 4 is fixed on Linux by dropping the log's cached pages
  when it is opened. It has no test, which would need a failing device.

## Checked by the [reviews](independent-reviews.md)

- **The writer's log.** A header is signed only after its sync, a failed write never targets the last good slot, and the write of a dropped future
  ends before the next begins. (Review 1)
