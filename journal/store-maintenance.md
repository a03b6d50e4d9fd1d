# The store's maintenance for each block

## Problem

Outside the request itself, the store took a quarter of a validator's CPU at nominal load with a retention of 40 s. At 30,000 small blocks a
second it needed three threads' worth on its one thread, so its backlog filled and the validator refused every app.

**Every figure is from a shared machine** (32 cores of Zen 5, load average 160 to 300), where the same binary varied by 30%. They are in us for a block.
`store_benchmark maintenance DIRECTORY --retention 40s` runs one store in virtual time, and measures the second half of the run, in which expiry is steady.

A block needs three new index entries. It also got a usage entry, four tombstones, and fifteen swept entries,
because the sweep's rate followed the records, and a write had grown to five.

## What each change gains

The benchmark at nominal load on tmpfs, for 140 s. Each row includes the earlier ones, and runs in the same column were taken in turn.

| Change | `maintain` | Append and commit |
|---|---|---|
| Before | 67, 80 | 8.5, 11.8 |
| The expiry filter, deferred summaries, the lagging state floor, and `fallocate` from the file's end | 44, 36 | 9.9, 7.1 |
| No reservation on tmpfs | -, 26.5 | -, 11.8 |

The four changes of the second row were not built one by one. The profile of real validators below separates most of them.
All changes together, in three alternating pairs on each file system:

| | `maintain`, before | After | Append and commit, before | After |
|---|---|---|---|---|
| tmpfs, 240 s | 67, 71, 65 | 33, 33, 30 | 9.7, 10.4, 9.5 | 16.4, 17.1, 15.3 |
| ext4, 120 s | 45, 43, 47 | 22, 23, 27 | 8.7, 8.1, 9.6 | 8.1, 8.1, 9.6 |

The scrub took 6 to 8 in all of them.

- **The expiry filter.** The tree's merges read every entry anyway, so they drop the blob and state entries of dropped segments, and expired usage slots.
  The filter is that of the last durable checkpoint. It never matches an entry that was written after its segment was dropped, since that has no location.
  A lower horizon removes the filter first. The sweep stays for damage, for idle stores and for blobs without a fragment, at a 48th of its rate or 256 entries a call.
- **Deferred summaries.** The newest leaf and the one at the horizon were hashed again in every call and checkpoint. Now a reader updates them, and a checkpoint lists the
  stale ones. The summaries on those two paths also stay in memory, since each comparison with a peer descends them.
- **tmpfs.** `fallocate` from offset 0 visited every page of the segment again. It also cleared pages seconds before their use, and a third of them were freed unused when a short
  segment closed. Half of that saving returns in the commit, which now allocates the pages. **This gains nothing on a real disk.**
- **Rarer checkpoints under load.** One for 12,000 records covered 2,400 blocks, so with 3,000 apps each block rewrote its app's whole state. It now covers 80,000 records, and the
  backlog is 240,000. A restart replays up to four times as many records, which only a rate above 6,000 a second can leave. A gap that long can wrap the 16-bit count of state records, so it counts as a lock loss.
  A checkpoint also no longer waits for a merge into a level above 12 MiB.
- **The log wakes the maintenance** after 12,000 records. Its pause used to follow the previous interval's rate, so a step from idle waited a whole second while the backlog filled. Not timed.
- **Inline key prefixes** in the overlay and in the order of ids: 22.6 to 20.7 with small blocks, and **nothing** at nominal load (30.0, 29.2 against 30.9, 31.7).

## In real validators

Seven validators with 300 apps and 45 KiB blocks, on tmpfs, from a profile of the 13 s after second 60. One run each. The last also has another allocator, and
its unrelated work was 10% slower. The window holds one merge, which comes every 27 s, so that row is twice its mean.

| | Before | Without the cached summaries | Final |
|---|---|---|---|
| Folding | 17.1 | 14.9 | 16.4 |
| Sweep | 12.5 | 0.9 | 1.3 |
| Checkpoints and expiry | 14.5 | 8.4 | 7.7 |
| Merges | 10.0 | 10.4 | 12.4 |
| `fallocate`, deletion | 16.0 | 2.7 | 2.9 |
| Summaries, updated and read | 7.3 | 6.5 | 2.8 |
| Scrub | 3.9 | 3.3 | 4.8 |
| **Sum** | **81** | **47** | **48** |
| Commits | 8.9 | 16.5 | 18.7 |

With the cost that moved to the commits, the saving is about 30%, so **the aim of a half is missed** here, although `maintain` alone about meets it in the benchmark.
What remains is mostly the tree's cost for each entry, and the second copy of each app's state that folding keeps.

## 30,000 small blocks a second

`--app-count 3000 --blocks-per-second 30000 --block-bytes 4096`, for 8 to 16 s, which is before expiry starts:

| | `maintain` | Merge thread | Longest call |
|---|---|---|---|
| Before | 101 | 0 | 1 s |
| After | 21 to 23 | 6 to 9 | 0.3 to 0.4 s |
| After, for 48 s with a retention of 10 s, so with expiry | 32 | 11.5 | 1 s |

So one thread of that contended machine now maintains 45,000 blocks a second, and 31,000 with expiry, which leaves no margin. The backlog covers 1.6 s. `measure_validator` offered 24,000 blocks a second to a validator on 8 contended cores. Before,
all 3,000 apps were refused as overloaded after 49,413 of 144,000 blocks. After, none was, at 125 us a block against 179. It reached only 13,000 a second on those cores, so **30,000 is not shown end to end**.

No commit waits for the index. A new segment holds the writer's lock only to swap a handle. On ext4, `store_benchmark load --store-count 1` had a p99 of 8.7 and 9.2 ms without a rollover,
and 11.8 and 7.9 ms with a rollover and a checkpoint each second, so the noise hid any effect on the tail. The medians were 1.1 and 0.4 ms against 1.9 and 2.6.

## Memory for each app

`heaptrack` with 6,000 apps, in bytes for an app that has written and is idle:

| | Before | After |
|---|---|---|
| Empty buffers of locks, intents and ancestors, in the validator's state and the store's (calculated) | 12,000 | 0 |
| The two states themselves. A third of a B-tree's nodes is unused, so they are now boxed | 4,200 | 2,900 (calculated) |
| The empty queue of recent votes | 1,200 | 0 |
| The account | 1,300 | 1,300 |

The first 4,096 apps also have key tables of 12 KiB. With 30,000 apps on shared connections and 600 blocks a second, four validators peaked at 328 to 367 MiB, during their full pass.
**That misses 300 MiB.** With only the first row's change, the earlier allocator and 1,500 blocks a second, they took 476 to 494; the start was not measured.
The store's copy of the idle states (44 MB) and the inline equivocation proof (25 MB) are the next candidates. At nominal load, the seven validators above peaked at 65 to 70 MiB before, and at 76 to 94 with the new allocator.

## Bytes stored: 3.2 times the payload is missed

The limit leaves 1,353 bytes beside a fragment of 15,424. A commit pads nothing, since the next one rewrites the last block, so the batch size has no effect.

| | Bytes, with frame headers |
|---|---|
| The fragment's header and proof | 345 |
| Prepared intent; confirmed intent | 370; 368 |
| Lock; certificate | 240; 240 |
| Index: without a retention; after 20 s with one of 40 s | about 120; 210 |

The benchmark's three rounds take 17,110 to 17,201 bytes (3.26 to 3.28 times), before and after. Without the confirmation that would be 3.19 to 3.21. The index cannot close the gap, and no option for the records was built:

| Option | Saves | Why not |
|---|---|---|
| A confirmation that refers to the app's prepared intent, and no second app id | 280 | Still 3.21 to 3.23 |
| Intents and locks as differences from an earlier frame of the segment | 530 | It just fits, and not with two calls. An intact lock would be lost with a damaged frame before it, even one behind the checkpoint |
| Intents and locks in a file of their own, deleted after a checkpoint | 980 | Two syncs for each commit, and a rebuilt index would have no locks |

## Not changed

- **Certificate keys keep their tombstones.** Left to the filter, an unknown part of them would return to the inventory when the clock is set back.
- **Unpartitioned filters for fresh batches** would make the lookup of a new blob cheaper, which is a quarter of the folding. A large batch's filter could exceed a shard of the cache, and be read again for each lookup. Not tried.
- **The scrub** keeps its rate and its Merkle check. Most of its time is the read and the hash.
- **Timers.** The completion scan takes 4.2, the comparison with peers 2.1 and the accounts 1.7. The scan and the accounts visit every app, so they grow with idle apps too.
  The other timers wake about ten times a second in all, and did not show in the profile.
