# Streams: following apps without polling

## Problem

A waiting reader asked one validator every 100 ms, after a first lookup that asked all of them. 10,000 of them on one gateway saw a median lag of 9 s,
and delayed a write by 19.5 s. `audit replay --follow` cost 15 requests a second for each app at 100 validators, idle or not. Over HTTP, a replay took a
request and a pairing for each block, and was 36 times slower than the command line on 1 KiB blocks.

## What a validator sends

| Option | Why not |
|---|---|
| Frames that the server pushes | A second kind of frame, flow control and resumption in the transport and in the simulation. A request that is answered when there is news has the same delay |
| Every new certificate, from a queue | The queue overflows for a slow subscriber, and is lost at a restart. Both need a second way to catch up |
| Certificates as they are submitted, before their verification | It would save up to 40 ms. But an app could then make correct validators look like liars, and S6 forbids it |
| **The heads that changed after a cursor** | |

The change log has one entry for each app, so it cannot overflow, and a cursor of any age is valid. A fast app's heads coalesce, and the subscriber reads
the states between them with `GetStates`. That is also how it repairs a liar's omission, so there is one path for both.

The log exists only after the first `WatchHeads`. Until then a certificate costs one atomic load and two lookups in an empty map, under a lock that it took before.
Validators verify submissions in batches of up to 750 ms. A waiting subscriber starts the batch early, as a reader does, and so at most every 40 ms.

## Whom a subscriber asks

| Option | Why not |
|---|---|
| f + 1 validators at once | 34 copies of every certificate, and 34 validators with small batches. The correct one among them may still lack a certificate |
| Two or three, replaced on a timer | Silence cannot be told from an idle network, so the timer runs for ever, and is the delay after a failure |
| **All, but a validator without news pauses** | |

A validator whose answer had a new head is asked again at once. After two answers without one, it pauses for up to n × 200 ms, counted from its last request.
So an idle network has a request waiting at every validator, and under load the fastest one leads while about ten others a second check it.
A leader that falls silent, omits an app or delays is overtaken by the next of those. No rule detects or ranks it.
The second request of a turn matters: the first returns only what that validator had verified, which may be 750 ms old.

A query names up to 32 apps. Beyond that the subscriber takes and verifies all apps' heads, because an unverified head cannot show who leads.
A check then repeats each active app's head, so the traffic is up to about ten times the heads of all active apps each second. Sending only sequences would cut it to a fifth.

## Resuming a stream of all apps

An event id with a sequence for each app is exact, and is used for chosen apps. For 30,000 apps it would be larger than a hundred events.
A position in one validator's log would not survive that validator, nor show what it omitted. A time less a fixed margin leaves a gap if an app withholds its certificate during an outage.

So each answer has `resolved_until`: the time of the validator's oldest lock above a head, less the vote window. Any q validators include a correct voter of each certificate,
so a time that q of them report is one before which every certified state has been reported. That time is the event id. A state with an earlier timestamp has been
delivered with all its ancestors, so the search for the first state to send is correct although timestamps need not ascend. The cost is a repetition of about a minute.

With that time alone, [one app could hold it back](bugs/split-votes-stop-checkpoint.md) for all. So the same argument is made for each app:

- A validator lists an app whose lock is older than 10 s, or adopted, or that it has suspended, with the earliest and the latest date of those votes. Its `resolved_until` covers the other apps.
- The subscriber takes the validators whose time is within 30 s of the q-th highest, and the lowest of their times. An app is an exception unless q of them omit it, so liars alone add none.
- A follower ignores votes that are older than its start. Otherwise each app that ever split its votes would be in the id of every new stream.
- An app whose states the follower is still reading is an exception too.
- The id is the time, and an earlier one for each of up to 128 exceptions. With more, the time stops at the first that does not fit. That repeats more and omits nothing.

| An exception holds | Why or why not |
|---|---|
| The app's next sequence | Exact, but an app that has not begun needs a time anyway. The first listing omits old heads, so each exception needs quorum reads until its lock ends |
| **A time** | One kind of start. The listing begins at the earliest one, so a new subscription verifies one head of each app that has written since. Only that app's states are repeated |

The first version used the age that `GetUnresolvedAge` reports. By reading, that covers only a vote's blob, and its state may still be hidden. No test has reproduced the gap.

## In the gateway

Followers pull from each app's recent states, so none has a queue, and the transfer deadline disconnects a slow one. A follower may stop being polled
at any point, so a read that others wait for runs as its own task.

A range of blocks is the auditor's replay with a smaller buffer. It reserves that buffer in the read budget, and starts again with a larger reservation when it meets a blob above 1 MiB.
Ranges do not use the cache of hot blobs: a replay would evict it.

## What remains

[The figures](#measurements) are from `scripts/bench-streams`. The earlier ones at the top were not repeated beside them.

- **10,000 followers of one app** add 22 to 31 ms to the p99 of writes, and 50 to 60 ms to that of the lag. The likely cause, not profiled, is that all their tasks wake at once on the threads that also run the writes.
- **A replay of 512 KiB blocks reaches about 320 MB/s on one core, and four times that on eight.** The aim was 700 MB/s and six times. A profile on a busy machine, where a run reached 460 to 505 MB/s, had BLAKE3 at 27%,
  copies, comparisons and zeroing at 23%, the kernel at 19%, Reed-Solomon at 7% and AES-GCM at 3%. Most of the copies are in the codec.
- Wrong guess: batches that fit the L3 cache would make those copies cheap. For 1,195 blocks on a busy machine, two runs each, four batches of 16 MiB took 1.46 and 1.61 s of CPU,
  three of 8 MiB 1.40 and 1.46, three of 4 MiB 1.61 and 1.89, and three of 2 MiB 2.05 and 2.43. The sizes were left as they were.
- Listing the apps still costs a page from every validator and a pairing for each app, whatever their activity. Following does not, except that `--follow` without `--since` starts with a quorum read for each app.

## Measurements

`scripts/bench-streams` measures replay and followers. These are the ranges of three runs on an idle AMD EPYC machine with 32 cores, 24 of them for 100 validators on tmpfs.

| `replay DIR --seconds 12` | `audit replay`, with its start-up | A range of blocks over HTTP |
|---|---|---|
| 2,400 blocks of 512 KiB, 1 core | 300 to 331 MB/s | 240 to 281 MB/s |
| The same, 8 cores | 1,209 to 1,303 MB/s | 904 to 1,036 MB/s |
| 7,200 blocks of 1 KiB, 1 core | 3,900 to 4,500 a second | 3,800 to 4,600 a second |
| The same, 8 cores | 8,000 to 11,900 a second | 14,400 to 17,300 a second |

With `followers DIR --seconds 8`, 300 apps each post 1 KiB a second through one gateway with 8 cores. The lag is from a write's response to its event.

| Followers | Lag, p50 | Lag, p99 | Writes, p99 | Gateway's cores while no app writes |
|---|---|---|---|---|
| None | | | 35 to 37 ms | |
| 10,000, spread over the apps | 21 to 26 ms | 44 to 47 ms | 34 to 52 ms | 0.025 to 0.029 |
| 10,000 of one app | 53 to 56 ms | 95 to 107 ms | 57 to 67 ms | 0.022 to 0.024 |

## Parameters of the implementation

While the apps are idle, a subscription costs one request to each validator every 10 s. With more than 32 apps, it receives the heads of all apps that write.
All followers of a gateway, reads with `wait` included, share one. A `wait` that ends without a state also asks a quorum, so events are cheaper for many idle followers.

An app's time in the id of a stream of all apps does not advance past a pending state, so a resumed stream repeats more of an app that has one. `since` compares the states' timestamps,
which an app with a slow clock sets up to `vote_window` earlier. A comment every 20 s keeps proxies from closing a stream.
