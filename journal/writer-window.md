# The writer's window

## Problem

At `8c8d821` a writer held a mutex from a header's log write to its certificate, so one app got one state a round trip.
Blobs were not limited at all: in the two-call flow they used up the quota, and the states behind them timed out.

## Structure

One task owns the chain, and runs while a caller waits. It prepares one call at a time, syncs all new headers with one
write, queues each header's first requests in sequence order, and releases certificates from the front of the window.

| Option | Why not |
|---|---|
| Each call drives its own header | A dropped future leaves a hole that its successors wait for |
| A task that always runs | It would upload and sign through an outage with nobody waiting. Validators complete what matters |
| Recovery finishes a chain of locks in parallel | Each sequence may have a rival, and validators complete a long chain within seconds anyway |

A call is assigned a sequence, and is answered when the head covers it. It then compares the content itself. So a retry, a
conflict, a header that validators completed and a header that another copy superseded all take one path.

Whether a caller *received* its state is recorded by the caller. A sent answer can be lost with a dropped future.

## Admission

- **Quota.** A validator holds a proposal over quota for 0.5 s and then refuses it. A window of 64 at 40 requests a second is 1.6 s,
  so refusals would hit the middle of the chain. The writer therefore keeps the token buckets itself, and the gateway's pacer is gone.
  It uses the whole rate: at the gateway's 90%, an app that posts exactly its quota would fall behind.
- **Finishing first.** `post_state` takes its token before waiting blobs, and does not wait for the concurrency limit. The first version
  charged it before it checked its deadline, so refused calls ran up a debt that refused the next ones.
- **Concurrency.** A write slower than 1 s lowers the limit to the number of other writes in flight, and a faster one raises it by one.
  A fixed 64 would let 300 apps put 19,200 proposals in front of overloaded validators.
- **Refusal.** A call must start in the first half of its timeout, which leaves time for the second call of a block. Only the quota
  predicts a refusal. A prediction from the latency would refuse the backlog of a short pause, which drains quickly.
- A blob is encoded after admission, so a refused call costs no CPU.

## After a lost log

Denials for the first new header are not enough. An app usually posts the lost block again, so its replacement *is* the lost header, whose
lost successor may be on an unreachable or lying validator. The next ordinary signature would then be an equivocation. So every sequence
that the lost window can have reached, 64 beyond the highest lock seen, gets a replacement, and the log records that bound.
It ends early if the writer replaces a known ordinary header with a different one: an app signs only one after each predecessor.

The price is 64 states at two round trips each, with no pipelining: about 20 s at 150 ms. Denying all 64 sequences at the start would
put 64 votes and pairings on every validator for a single `certda post`.

## The log

Two self-contained slots would rewrite every block in flight with each sync. In format version 2 a record has only the new headers.
It overwrites the other slot if the *synced* head covers all of that slot's headers, and is appended otherwise. One write at a time
thus alternates between the slots as before, with one sync. Records are page-aligned, so a torn one damages no earlier one.
A slot's records share a random salt: the bytes after the last record are remains of blocks, whose content an app's users choose.

A version 1 record reads as a record with one header, and is overwritten by the same rule. So there is no migration step to interrupt.

## Measurements

`certda bench`, 7 validator processes, one app. The 32-core machine was shared, at a load average of 80 to 150, so latencies are upper bounds.

| Load | `8c8d821` | Now |
|---|---|---|
| 16 KiB, 100 a second for 15 s, 150 ms round trip, one call, in memory | 144 of 1,500 within 10 s | 1,500; p50 157 ms, p99 174 ms |
| The same in two calls | 137 of 1,500 | 1,500; p50 336 ms, p99 378 ms |
| The same two runs on disk, at the highest load average | | 1,500 each; p99 830 and 1,277 ms |
| Two calls, 80 a second for 60 s, quota of 20 blocks | | 1,560: the quota for 60 s, the burst and the queue |
| One call, 400 a second for 60 s, quota of 40 | | 3,120, likewise |
| 16 KiB, 20 a second, in memory, both builds at once: p50 of three runs | 15.9, 14.3, 10.4 ms | 11.1, 9.3, 7.7 ms |
| The same on disk, alternately | 8.5, 20.9, 16.1 ms | 13.3, 6.3, 20.4 ms |

20 apps with 4 KiB blocks against 4 validators on one shared core, for 20 s: 800 offered a second gave 14,109 blocks and 4,000 gave 14,782.
In two calls they gave 8,151 and 8,497.

100 kills of a gateway with 64 shuffled requests in flight, and its log deleted after every second one, blocked nothing and caused no
equivocation finding. All 4,876 acknowledged blocks read back.

## One congestion window for each client

The admission above grew to nine rules with thresholds of 1, 2 and 7.5 s, each for one writer. They took distance for congestion, and 30 apps
on one uplink each took the others' queue for distance. `congestion_window.rs` replaces them. The quota, the 64 headers and the start deadline stay.

| Decision | Reason |
|---|---|
| A write is in flight only until its **first** quorum | Every sample is one round trip, so nothing predicts whether a block takes two or three. Confirmations and headers never wait for the window, and the link is not idle during them |
| The window is `in_flight * target / latency` | Each sample gives the window by itself, so there is no epoch and no threshold for slow start. A sample below the target only raises it, and one above only lowers it |
| The target is 9/8 of the minimum plus 0.5 s, or twice an unqueued latency | See the first row below |
| The minimum rises only by a write that filled the window alone | No smaller window could have shortened it. A longer route costs two serial writes |
| An app within `window / apps` may exceed the window, and so may a state | A light app, or the end of a block, waits for no backlog |
| An app starts no upload while one is overdue: twice the recent latency plus 250 ms | The window learns nothing until that write ends |
| An upload that has waited needs three times the mean latency plus four deviations | Under overload every call has waited, so without a margin each one barely fits |
| A request is repeated after four times that bound, and at least 3 s | It was only queued |

Scripted validators in virtual time. 30 apps keep 64 blocks of 64 KiB in flight, on a link for about 155 blocks in 10 s:

| Design | Blocks in each 10 s |
|---|---|
| Separate clients, a target of twice the minimum plus 0.5 s | 3, then 64 to 254: each probe raises the minimum, and the target doubles it |
| The same, with a first window of 4 MiB in place of 512 KiB | 15 in the first 70 s |
| Separate clients, 9/8 of the minimum | 3, 267, then 82 to 221 |
| **One client** | 145 to 157, from the first interval on |

- **Start-time fair queueing failed.** An app has one waiter at a time, so the queue degenerated to turns by writes: apps with blocks of 256, 64 and 32 KiB got 41, 13 and 7 MB.
  Shares of the bytes in flight give 31, 16 and 14 MB. The rest is granularity: one large block exceeds its share.
- **`with_short_timeouts_*` was half a matter of the window.** It took block 750 from 132 s to 9.5 s. Calls also gave up on a missing predecessor after 2 s, while its retry came after 3 s, so every
  new call was refused once. A call now waits for an expected retry for half of its timeout, and block 750 takes under 5 s.
- **TCP's minimum round trip as the distance** would end the ambiguity between distance and other clients' queue. It was not built: behind a proxy it is near zero, and a distant app would write serially.
- It is not less code: about 600 lines replace 376, with the sharing that did not exist before. [overload.md](overload.md#many-clients-and-one-gateway) has what the last two decisions gain.

One app with 100 blocks of 16 KiB a second, and 7 validator processes behind `delay_link.py` at 150 ms. The load average was 100 to 190, and no block failed:

| Case | SDK p50, p99 | Gateway p50, p99 |
|---|---|---|
| All validators up, two runs | 318, 612 and 331, 636 ms | 318, 738 and 336, 754 ms |
| One down | 490, 869 ms | 478, 620 ms |

The p99 misses two round trips plus 50 ms. The slow seconds are scattered, and in virtual time every block takes exactly its round trips, so we suspect the machine. An idle one was not available.

## The backlog of a pause

Four process tests, each with its own network, failed together: no write got a quorum for the same 28 s, while reads were answered and the load generators kept their schedule. The disk was shared with large builds,
so we take it for a stall of its syncs. The calls of the first 13 s were refused at half of their timeout, as designed. Those of the next 12 s were refused *after* the pause: its one sample gave a bound of over 30 s for a round trip,
and only a call that had hardly waited could measure again. A pause of a fifth of the timeout was enough for that.

After a latency of eight times the one before, an app's only write now starts although it has waited. The window holds only that write then, so its sample replaces the estimate before the next call is judged.
A queue that grows suddenly costs one such write for each app.

## Parameters of the implementation

All writers of a `Client` share one congestion window, which limits the bytes that await a first quorum. It starts at 512 KiB and
at least doubles with each round trip in which it is full. It shrinks when that round trip exceeds the path's minimum by an eighth plus 0.5 s, or
takes over a fifth of the timeout (two fifths on a steady path), and it halves when more than `f` validators answer `Overloaded`.
An app below its equal share goes first. **Give apps behind one uplink the same `Client`**, since separate ones take each other's queue for distance.

Where one upload of each app is too much, [a pause](queue-reports.md) follows each upload. It has replaced the probes and their backoff.

A block's confirmation is delayed by at most 25 ms, unless validators are queueing, and only while the last answers have recently come within that time.
While its quota delays it, a writer asks the validators for a later grant every 10 s.
A call without a sequence is compared with at most 1,024 states of other processes. Beyond that it needs a sequence, unless a quorum answers that it lacks the blob.
