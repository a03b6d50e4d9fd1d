# Slow clients and shared buffers

All runs: 4 validators on loopback, on a machine shared with other work.

## Problem

Both reviews found that a buffer's budget is held for as long as its client moves 16 KiB every 20 s. Readers
had 16 lanes of 32 MiB, and peers shared 512 MiB for large proofs. `certda-testkit flood --kind slow-reads`
reproduced the first, and `tests/processes/slow_clients.rs` the second.

| Slow readers | | Before | After |
|---|---|---|---|
| 256 connections from 64 addresses, beside 300 blocks/s of 30 KiB | Failed read-backs | 13 in one run | None in three runs |
| | Peak memory | 730 MiB | 135 MiB |
| 32 connections from 32 addresses, reading 8 MiB fragments | Failed reads of 16 MiB blobs | 3 of 3 | 0 of 3 |
| | Memory after 2 s | 955 MiB | 358 MiB |

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A budget for each connection or address | Memory grows with the attacker's connections: 32,768 times one fragment |
| A shorter progress timeout | It also closes honest slow readers on an idle validator, and an attacker just reads a little faster |
| Streaming responses from the disk | Holds no memory, but needs a second read path in the store, and checks a record's checksum after sending it |
| Evicting the oldest holder at once | More honest slow readers than the pool holds evict each other for ever |
| Remembering evicted addresses | An attacker closes its connection just before the eviction |
| **Evicting on lag, only while the pool is full** | Chosen |

A connection lags while it moves less than a quarter of its buffered bytes a second, so holding memory costs
bandwidth in proportion. Four details matter:

- **The oldest lagging buffers, up to a quarter of a pool, are never evicted**, so slow readers still finish, a few at a time.
- **Lists shrink before anything waits.** The protocol allows any prefix, so under pressure a list is 32 KiB.
  Such responses have a pool of their own that evicts at once. With one pool, an attacker that refills it
  after each eviction would add a second to every read.
- **A waiting response is dropped and read again**, so that waiting takes no memory.
- **The kernel buffers too.** `TCP_NOTSENT_LOWAT` cuts that from 4 MiB to 128 KiB a connection.

## What failed

- The first version let an evicted connection's queued reads run. A flood that reconnected filled its lane's
  queue with them, and 211 read-backs from the same address failed. Now an eviction ends the waits, and a
  connection has one entry in its lane's queue.
- The socket test for readers passed at first with eviction disabled, because it read before the flood had
  filled the pool: just after a write, the readers' rate limit refuses most of the flood. It now waits that out.

## Still open

- A connection's first read of fragments above 96 KiB waits its turn among the addresses that want the pool: by calculation
  about 1 s for each 18 attacking addresses, with 2 MiB fragments. After 10 s it gets `overloaded`.

Peers no longer send large frames: voters download a proof in lists of fragments ([large-proofs.md](large-proofs.md)).

## Findings of the [reviews](independent-reviews.md)

- **Review 1** (not reproduced). Slow anonymous readers with addresses in all 16 lanes can stall fragment reads for other clients. Reproduced and
  fixed since: see [slow-clients.md](slow-clients.md).
- **Review 2, finding 6** (from reading). An anonymous reader that takes its responses slowly holds its lane's 32 MiB and four bulk reads, which
  delays the other sources of that lane, a sixteenth of all addresses. Fixed: see [slow-clients.md](slow-clients.md).
