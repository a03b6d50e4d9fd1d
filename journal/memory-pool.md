# One pool for the clients' buffers

## Problem

A frame of an app passed an account for its app, a backlog with reserved frames, and one of four pools with a ledger of every buffer ([fair-scheduler.md](fair-scheduler.md)).
That took two semaphores, two entries in vectors and one in a map under a global lock. Admission guessed a request's kind from its length, although the
[header](request-header.md) states it, and a shared connection moved among two accounts for each app, so that an app's other connections could not slow it.

## Choice

One pool has five fixed shares. A buffer is one atomic addition and a counter in its connection. Only a full share lists the connections, to rank them.
An ordinary frame is admitted by a synchronous call that allocates nothing.

| Before | Now |
|---|---|
| A frame of 512 bytes or more counted as a proposal, so a vote request could wait for the backlog | Only the class `StartWrite` waits for it. A write's later steps have their connection's limit of 16 MiB |
| An upload past the guaranteed frames queued for the shared backlog | It waits for its own connection's next release, which always comes |
| Small frames counted against 16 MiB for each app, on all its connections | Only large ones do. A full share already evicts by the owner's bytes |
| An app's refused requests delayed all its connections, so shared ones needed accounts of their own | A refusal is charged to the connection's app with the least such debt, and pauses that connection alone |
| A full pool spared lagging large buffers up to a quarter | Up to three quarters for those that would finish in 30 s: three slow uploads of the largest size, against one |

The gain in CPU was not measured by itself: the request path was rewritten at the same time. **The code did not shrink**: with the
synchronous call and the rule for slow uploads it grew by about 110 lines. The limits on one connection and on reads remain, since tests pin each of them.

## Options that were not built

| Option | Reason |
|---|---|
| Shares that borrow from each other | Taking memory back means evicting a client that keeps up, and the worst case stays the same |
| A limit on large frames by the header's app | A gateway's connection is one stream, so a wait for one app's limit would block its other apps |
| A bucket of refused requests for each connection | An app with 60 connections could waste 60 times as much |
| One eviction rule | A full share of small buffers must evict even if nobody lags. One of large buffers must not |
| Merging an app's buckets for certificates and control requests with its quota | Each stops a different flood, and is pinned by a test. The debt for completions is stored |

## What remains

- **The calculated bound is still above 2 GiB** ([memory-bounds.md](memory-bounds.md)). The shares are 352 to 442 MiB of it. The rest is connections, peers, the log,
  and whole blobs in repair and completions, which need coding in stripes.
- A fourth slow upload of the largest size is closed while others wait. Sparing it would let slow uploads hold the whole share.
- Slow readers from 600 addresses still starve a first large read. The share turns over about 18 fragments of 2 MiB a second, and a new address cannot be told
  from theirs. Streaming a response from the disk would end that.
- A new connection of an app in debt for refusals is read until its own first refusal.

## Parameters of the implementation

Clients' buffers come from one pool with fixed shares. When a share is full, large requests wait, and connections that hold it up (moving less than a quarter of their buffered bytes a second) are closed.
The oldest of them are spared, up to a quarter of the share, or three quarters if they would finish within 30 s. Connections that have already taken large responses get every second turn.

Up to 4,096 apps that post often, or with a writer key, also get a table of 12 KiB each, which makes their signature checks faster.
Most terms grow with `max_blob_bytes`: lower it on hosts with little memory. Under all floods at once, on 4 validators, the measured peak was below 950 MiB
(`cargo test --release -p certda-testkit --test processes uploads_floods -- --ignored --nocapture`).
