# Past capacity: pacing, shedding, and what still limits the rate

The runs up to "The commit interval": 100 validators on separate 2-core VMs, 30 load hosts of 4 cores, 512 KiB blocks, one run each.
The VMs share hosts: about a third of them had 10 to 16% steal time and a cryptography floor of about
490 us, against 270 to 300 us on the others. Their network tunnel runs on the same two cores.

## Problem

At 900 blocks/s p99 was about 50 ms. At 1,500 latency grew by a second each second, and at 3,000 only
460 blocks/s were certified within a 10 s timeout. The network recovered by itself once the load ended.

## Wrong guess: it is a queue, so shed

Shedding came first. Validators cannot refuse at random, because a block needs the same 67 to admit it,
so they rank proposals by a hash of app and second, and keep the fragment of a shed proposal (repair would
cost 34 times more). **By itself it gained nothing that we could measure**: at 1,350 offered the network
certified 775 blocks/s. It stays because it gives the slowest validators an immediate, retryable answer, and
because it is what makes repair wait. In that run only validators with 13% or more steal were shedding.

## The cause: a backlog makes each block dearer

Per-validator counters showed the fast validators 85% busy at 835 blocks/s, with 230 certificate batches
a second. An app that is behind sends its next proposal at once, so its predecessor certificate is urgent,
and each urgent batch of about three paid the fixed cost of about 1 ms. The state is metastable: one delay
puts all apps behind, and the capacity of that state is below the offered load.

| Change | Offered | Certified a second, backlog included | Validator CPU a block |
|---|---|---|---|
| Shedding alone | 1,350 | 775 | 1,237 us |
| + paced urgent batches, a 3 s instead of 1 s repeat timeout, and periodic scans that skip writes in flight | 1,350 | 1,023 (restarted validators were repairing) | 920 us |
| The same | 1,800 | 1,197 | 765 us |

The three changes were measured together. The profile before them gives their shares of the two cores:
urgent batches 20%, anti-entropy lookups 7%; repeated proposals made slow validators sign up to 1,825 votes
a second for 835 blocks.

## What limits it now

The 67th-fastest validator's CPU. On a slow VM the tunnel and its kernel workers took about 30% of the two
cores at 1,350 blocks/s and steal 16%, which leaves about one core. 3,000 blocks/s would need 1.5 such cores
for the cryptography floor alone, and about 1.4 more for the tunnel. T7 is out of reach on these VMs; whether
two dedicated cores and a real network card reach it is not measured.

Not tried: letting a validator that is behind skip the signature of a block whose certificate is already in
its socket buffer, and sending certificates to a few validators that relay them in batches.

## The commit interval

With syncs 8 ms apart, p50 on separate machines was 25 ms and p99 about 38 ms; without pacing, 18 and 30.
The default is therefore 2 ms.

## Shedding on queueing delay

Shedding needed 400 proposals a second, so a slower validator never shed. These runs: 16 validators on 4
cores, which certify 300 to 350 blocks/s of 90 KiB, with a 10 s timeout. The machine was shared and its load
average reached 300. Each is one run, and **two runs that hardly shed differed by 25%**.

The delay is the time that a probe takes through tokio's queues, plus the age of the 16th-oldest undecided
proposal. Waits for quota and for the sync are left out, since shedding does not shorten them. A late timer,
the old signal, shows little: the wait was mostly for certificate batches, and from reading tokio's scheduler
we expect a timer's task to skip the run queue.

| Offered | Shedding | Writes that succeeded | Votes / certificates on one validator | Peak memory |
|---|---|---|---|---|
| 600 for 20 s | None | 9,367 | 12,298 / 9,821 | 79 MiB |
| | Above 400 ms, unsmoothed | 4,914 | 6,555 / 6,592 | 67 MiB |
| | Above 1 s, unsmoothed; only 381 refusals | 7,317 | 11,807 / 7,794 | 72 MiB |
| 1,500 for 25 s | None | 3,666 | 16,099 / 3,683 | 268 MiB |
| | Above 1.5 s, unsmoothed | 3,759 | 15,797 / 3,813 | 211 MiB |
| 1,200 for 25 s, queued calls fail early | None | 4,605 | 12,907 / 8,483 | 135 MiB |
| | **Above 1 s on average** | 7,402 | 10,223 / 10,463 | 105 MiB |
| 1,200 for 20 s, final code | The same | 6,616 | 13,059 / 8,610 | 109 MiB |
| 1,500 for 20 s, final code, only a quorum up | The same | 7,523 | 18,932 / 11,176 | 105 MiB |

- **Wrong guess: a short queue is best.** A target of 400 ms halved the goodput of a mild overload. An app has
  one block in flight, so the queue is bounded anyway, and a long one makes batches cheap. Refusals and small
  batches took the CPU instead. So the target is as high as the writer's 3 s repeat timeout allows.
- **Shedding alone did not stop the collapse at 1,500.** Each queued call got its turn just before its
  deadline and abandoned a proposal, so there were four votes for each certificate. The writer now fails such a
  call without proposing. With a 10 s timeout, a third of the votes are still wasted.
- The delay is a sawtooth, since a batch releases hundreds of proposals at once. The controller averages it.
- One probe took 20 s, during which nothing was shed. Proposals now run the control step if the probe is late.
- A refusal names the next period in which the app's rank passes. With the writer's changes of the same
  time, that lowered refusals from 2.3 to 1.4 for each vote, at the 400 ms target.

**End to end the gain is small.** With 150 steady apps and 1,050 more for 15 s, the code before and after
all these changes certified 13,368 and 12,703 writes, in 20,689 and 15,407 votes. Neither failed a write of a
steady app, and both were back below 20 ms within 22 s of the overload's end.

## Floods

On 100 machines, a flood of 512 KiB blobs seemed to take p99 to 2 s once, and to 51 ms in a second run, while
five other kinds seemed harmless. **The first run was misread.** Five of its floods' output files were written
in the same second, and the sixth within 7 s: all six kinds ran at once, and nothing ran in the seconds that
were credited to the other five. The second run was the only one of the byte flood alone.

We did not reproduce 2 s on loopback, with 4 validators, 300 blocks/s of 30 KiB, and 3,000 requests a second
on 60 connections. The worst second's p99 on the old code, against 7 to 13 ms without a flood:

| Validator | `bytes` | `reads` | `slow-reads` | Six kinds at once |
|---|---|---|---|---|
| 2 cores | | 25 ms | 1,270 ms | 19 ms |
| 1 core | 73 ms, in its first second | 63 ms | | 65 ms |

`reads` was by far the dearest: readers could take 2 GiB/s, and took about a core. On those machines every byte also
crosses a tunnel on the same cores, so reads are the likely cause, but that is an inference. The guesses about
the byte flood were wrong: it is pushed back through TCP, and only its first 160 proposals, the full bucket, show.

- While apps write, readers share 24 MiB/s, with short lists, in turn. A controller on the measured delay was
  rejected without a trial: a queue in the uplink or the tunnel is invisible to the validator.
- A full bucket drains at 1,000 proposals a second.

Three runs of the new code on 2 cores, each flood for 9 s. Cells are the median and the worst of the p99 of each
second, in ms. No write or read-back failed, and memory peaked at 147 to 154 MiB. Builds shared the cores.

| `--kind` | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| No flood | 6, 7 | 18, 104 | 12, 13 |
| `bytes` | 8, 11 | 7, 13 | 15, 23 |
| `requests` | 9, 13 | 7, 8 | 23, 45 |
| `certificates` | 8, 13 | 8, 20 | 11, 469 |
| `reads` | 8, 26 | 10, 21 | 12, 24 |
| `slow-reads`, 256 connections from 64 addresses | 9, 13 | 8, 32 | 11, 79 |
| `connections`, 1,000 a second | 9, 10 | 9, 14 | 7, 9 |
| `half-frames`, 1,000 connections | 9, 15 | 13, 51 | 10, 12 |
| Six kinds at once | 13, 20 | 9, 17 | 10, 15 |

The 469 ms lasted 4 s. In five more floods of certificates, the worst seconds were 12, 13, 175, 9 and 10 ms. Run 2
also had 172 ms between two floods, so other work on the machine may be the cause, but **we have not shown that**.

The byte flood also causes repair, because validators admit different blobs of it and S11 repairs each that `k`
hold. On 100 machines that was 3.4 GB, with no visible effect on latency.

## The final code on separate machines

One run each; [performance-release-0.1.md](performance-release-0.1.md#load-beyond-nominal) has the tables. The p99 at 900 blocks a second fell from 107 to 43 ms, but the break stayed below 1,500.
With a 5 s timeout, 850, 730 and 420 blocks a second were certified of 1,500, 2,100 and 3,000 offered. Validators received 4.7 to 5.2 times the
certified payload, in place of 3.1, so over a third of their work was for calls that timed out. Shedding at 1 s of delay is too late for such a timeout.

Run one at a time, only the read flood passed T13's limit, with a p99 of 73 to 231 ms.

## The read flood

These runs: 4 validators on loopback, each with two workers pinned to one core, 300 blocks/s of 30 KiB, and 15 flood processes with
their own addresses, each `flood --kind reads --rate 200 --connections 4 --duration 9s`. So a validator gets what it got on 100 machines.
**Other work shared the cores, and latencies differed more between runs than between versions.** Bytes, packets and refusals were steady.

### What it cost

The generator was not the direct cause: on 100 machines it had its own 15 hosts, and the median rose too, from 18 to 50-86 ms, and
to 182 ms in the first full second. Whether it took CPU from other VMs of the same hardware is not known.

| Load on one validator, old code, one run each | Cores | Disk reads | Refusals a second |
|---|---|---|---|
| Writes alone | 0.24 | | |
| + 480 requests a second, which are nearly all served | 0.39 | 28 MB/s | 0 |
| + 3,000 | 0.51 | 29 MB/s | 2,500 |

- **Wrong guess: nearly all is refused, so serving is not the cost.** It was half. The 440 served requests a second took the readers' whole rate:
  1,300 direct reads on the disk that syncs, and 22 MB/s to send, at 310 us a list. The honest readers of T9 take a third of that.
- A refusal cost about 50 us. Each request arrived alone and timed out alone: two wake-ups and two packets. In `perf` the scheduler had 20% of the
  samples, `pread` 11%, `futex` 7%, `epoll_wait` 6% and `sendmsg` 5%. TLS and the store's lookups hardly showed, and a request spawns no task.
- The waiting requests overflowed their pool, so about 18 connections a second were evicted and came back with a new handshake.
- Lists are charged after they are read, so by calculation a flood began with eight of 1 MiB on each validator.

Together that was 34 MB/s and 7,100 packets a second, against 5 MB/s and 1,550. On separate machines 21 MB/s had cost the tunnel 30% of both
cores, so we infer that the flood saturated them. Loopback does not reproduce that.

### Options

| Option | Outcome |
|---|---|
| Only stop reading the socket | Not built: the flood becomes a reader that always has a request waiting, and still takes the whole rate |
| A lower rate for all readers | Not built: by calculation T9 needs 15 of the 25 MB/s |
| Throttle on delay alone | Dropped: a replay has up to 64 reads in flight, and would be throttled by a flood that starts beside it |
| **Throttle a connection with over 64 reads that wait over 1 s** | Chosen. It is read in batches, and all throttled lists share a quarter of the rate |
| The same, with the rest of the rate free for other lists | Failed in a test: four connections that joined late never became late, and took 19 MB/s. Beside throttled lists, others now cost three times their size |

Lists beside writes are also capped at 10 ms of the rate. Requests for one blob never wait among the throttled lists: they come at their users'
rate, so readers that an overload had throttled would never catch up.

Three runs each, alternately, from the flood's fourth second on. The old code is `9f9b994`, and the new one has other changes of that hour too.

| On one validator | No flood | Old | New |
|---|---|---|---|
| Cores added by the flood | | 0.29, 0.30, 0.19 (starved of CPU) | 0.18, 0.12, 0.22 |
| Disk reads, MB/s | 0.5 | 27, 28, 32 | 11, 11, 11 |
| Network, both directions, MB/s | 5 | 34, 34, 35 | 14, 15, 14 |
| Packets a second | 1,550 | 7,100, 7,100, 7,000 | 3,900, 4,200, 4,100 |
| Refusals a second | | 2,700, 2,600, 1,800 | 1,000, 1,100, 1,100 |
| Writes' p99 in the median second, ms | 11 to 14, mostly | 16, 21, 200 | 14, 42, 12 |

| Honest readers beside the writes | Old | New |
|---|---|---|
| `audit replay --all`, no flood, three runs | 1.28, 1.53, 1.42 s | 1.45, 1.32, 1.34 s |
| 500 reads a second from one address beside the flood, one run | 1,760 of 6,491 failed; p50 7.1 s | None failed; p50 16 ms, p99 5.1 s |
| The same with a replay, one run | 1,990 failed; p50 7.5 s; replay 12 s | None failed; p50 3.4 s; replay 8 s |

### What remains

- **T13 for reads** was then met on 100 machines: 25 to 50 ms in each second of a 22 s flood, against 73 to 231 ms. The data had also moved to faster disks
  ([tail-latency.md](tail-latency.md)), so that run does not show the throttle's gain by itself.
- A flood takes the whole rate for its first two seconds, until its queues are long and late.
- A flood of requests for one blob each still takes the whole rate: 26 MB/s and 0.30 cores, against 0.36 before, in one run each. So do readers that
  keep within 64 reads. Only the rate bounds their cost, and on machines like those it may be too high. It cannot be set below four times the written bytes.
- An app's connection is never read in batches, because it carries proposals.
- A served fragment costs about 100 us. The largest part is the direct read, and the hand-over to its thread and back.

## Findings of the [reviews](independent-reviews.md)

- **Review 1**. Eight peers that never finished a frame of the largest size held the shared frame budget, so no repaired fragment was read. *Fix:*
  Fragment lists bypass that budget. *Test:* `admission/tests.rs`.
- **Review 1**. Large metadata responses waited for their lane's budget in any number, already in memory. *Fix:* At most 16 wait in a lane; others get
  `Overloaded`. *Test:* `admission/tests.rs`.
- **Review 1**. A reader's lane was an unkeyed hash of its address, so one slow reader stalled the same sixteenth of all addresses on every validator.
  *Fix:* The hash has a secret key. *Test:* `admission/tests.rs`.
- **Review 1**. A peer could replay a valid certificate 1,000 times a second, each a pairing, a log record and a sync. *Fix:* Each costs 50 requests.
  *Test:* none.
- **Review 1**. 32 dishonest apps with unfinished frames could hold the apps' shared 512 MiB, and block other apps' large blobs. *Fix:* Each app has
  one large frame of its own. *Test:* `admission/tests.rs`.
- **Review 1**. A validator could repeat an invalid-encoding proposal and withhold its certificate, so that each repetition stored a fragment. *Fix:*
  256 KiB of proofs a second for each peer. *Test:* `admission/tests.rs`.
- **Review 2** (S11). Eight peers could hold the shared 512 MiB with 64 MiB frames, sending 16 KiB every 20 s. Every `StoreFragments` above 64 KiB
  then waited for ever, and so did its connection. *Fix:* Fragment lists count only against their sender's 16 MiB. A larger proof waits at most 10 s.
- **Review 2** (P4). 32 apps could do the same to every other app's blobs above about 2 MiB. *Fix:* Each app has one large frame outside the shared
  budget. This fix and the previous one raise the worst case of memory: by 16 MiB for each dishonest peer, and by one fragment for each app. Their
  tests call `Admission` directly; no run over sockets was made.
- **Review 2, finding 5** (from reading). A dishonest validator can fill a peer's disk slowly. `SubmitCertificate` appends a known certificate again,
  and `ProposeInvalidEncoding` appends its fragment again while it withholds the certificate. Only the peer's request and byte rates bound this.
  Fixed. *Fix:* A peer's certificate that is stored or expired, and is no new head, is neither verified nor stored. A repeated proof renews the
  promise on the stored fragment. *Rejected, or still true:* A repetition still adds a promise of 70 bytes, instead of 4,481 in the test, because the
  vote has a new timestamp (S2).
- **Review 4, finding 4** (suspected). A read frame of 512 bytes or more takes one of the two reserved frames of its app's connection. If another app
  holds the shared backlog, two queued reads delay the next proposal for as long as they wait. *Remedy:* Release the reservation once a frame is known
  to be a read. Finding 4 was real: with the shared backlog full, a test's queued reads blocked their connection. A read now exchanges the reserved
  frame for one of two that are for reads, or for shared memory, and is refused if there is neither.
- **Review 5, finding 1** (reproduced). `GetProofFragments` counted as a bulk read before its sender was checked. A client waited out its penalty
  while it held one of the 8 permits of all clients, so a flood of unauthorized requests stopped all fragment reads. *Remedy:* Fixed in `098a390`: the
  sender is checked first.

## Checked by the [reviews](independent-reviews.md)

- **Admission.** The peers' shared permit is released before any wait that a peer controls. `StoreFragments` is split below the new frame limit. Only
  an anonymous connection is read in batches, and each wait for one ends within 2 s. (Review 5)
- **Cancellation.** A server polls each request to completion, so `verify_urgently` always finishes the batch that it took. (Review 5)

## Many clients, and one gateway

**Every figure here is one run, on a machine whose load average was 75 to 140.** The validators share one core with builds, so the CPU for a block is more reliable than the rate.

### 600 separate clients

7 validators, 45 KiB blocks in two calls, about five times the capacity for 16 s, a timeout of 10 s. Without waste, a validator group receives 2.5 bytes for each certified one.

| Writer | Certified | Timed out | Bytes received |
|---|---|---|---|
| The first [congestion window](writer-window.md#one-congestion-window-for-each-client): a target of up to a third of the timeout, no margin | about 300 | about 6,000 | 70 |
| A fifth of the timeout, a margin of a third, and a slow first sample restarts the window | 2,168 | 4,339 | 7.8 |
| + no repetition before 12 s | 6,242 | 1,724 | 3.3 |
| + a sixth of the timeout, and a margin of 100% | 7,712 | 7 | 2.5 |
| A fifth of the timeout; the margin and the repetition follow the deviation, twice | 7,807 | 709 | 2.8 |
| The same, four times | 7,649 | 105 | 2.6 |
| The same, with a third of the timeout | 6,022 | 1,613 | 3.2 |

A fixed margin of 100% leaves an app at a round trip of 1.5 s one second of a 10 s timeout. A distant path is steady and a queue is not, so the deviation separates them.
The final code also counts only a rising latency as deviation, and none on a steady path.

### 300 separate clients

`certda bench --apps 300 --size 45KiB --timeout 10s --duration 15s`, before that last change. The other calls were refused unsent.

| Offered a second | One call: certified, timed out | Validator us a block | Two calls: certified, timed out | Validator us a block |
|---|---|---|---|---|
| 450 | 6,750, 0 | 268 | 6,750, 0 | 329 |
| 1,200 | 12,609, 0 | 210 | 8,820, 0 | 311 |
| 2,400 | 13,707, 273 | 236 | 10,489, 72 | 308 |
| 6,000 | 14,883, 5 | 194 | 8,995, 811 | 370 |
| 6,000, with the earlier rules (and an older validator) | 9,916, 666 | 315 | 1,196, 4,834 | 3,149 |

Traffic between validators stayed at or below 0.3% of the payload. Two calls at 6,000 reach 86% of their best run, which misses the goal of 90%.
At a load average of 500, the final code certified 8,570 and 10,085 blocks in that case, with **6,338 and 1,709 timeouts**. Between those runs the earlier code certified 9,736, with 2,504 timeouts.

### One gateway

300 apps keep 64 sequences in flight each, and repeat a refused request after 1 s (`cargo bench -p certda --bench overload`). 4 validators on one core certify 900 to 1,750 blocks of 4 KiB a second through separate clients.

| Gateway | Blocks in each second of the backlog |
|---|---|
| 4,096 connections, of which 2,048 may wait, in equal shares | 60 to 730, and once 1,490 |
| + the apps that have waited longest keep all their writes, and a refused post starts no takeover for 2 s | 70 to 370, and once 1,240 |
| + connections that got 429 are closed first, 64 at a time | 160 to 700 |
| **19,928 connections, of which all but 512 may wait** | 640 to 1,060, after 10 s of connecting |

**Wrong guess: that the gateway only had to choose better whom it refuses.** A refusal frees a connection, so its client reconnects. With 19,200 sockets to one address,
57% of all samples were in the kernel's search for a free port (`__inet_hash_connect`), and the predecessors waited in SYN retransmissions. No policy showed a gain above the noise while the client was
that slow. The policies stay for a gateway that is short of descriptors, **without a measured gain**. What worked is to refuse nothing: the default now has a connection for each sequence in flight of 300 apps.

Idle connections are closed for new ones, after 1 s. Closing them at once would end every keep-alive connection while the listen backlog is full.
Small blocks are received before their turn, within a quarter of their budget, so one app's uploads overlap.

**Open.** Beyond its connection limit a gateway still drains a backlog at a fraction of the capacity. With sequences, two calls and a backlog longer than half of the timeout, separate clients
certified 450 to 1,260 blocks a second, against 1,180 to 1,750 in one call. We infer that refused blobs leave gaps, which cause takeovers, and that states of blobs older than 10 s take a further round.

## What a sender sees

| Cause | What the validator does | What the sender sees |
|---|---|---|
| An app spends its saved quota at once | Spaces its proposals at 25 times its request quota: 1 ms by default | Up to 0.15 s more latency |
| A proposal waits 4 s for its app's earlier ones | Refuses it | `overloaded` |
| An app is over its quota | Delays its proposal by up to 0.5 s, then refuses. After 100 refusals a second it reads that app's connections more slowly | `quota_exceeded`, with the time to wait |
| Readers are over `limits.read_*` | Shares the rate equally among kinds of read, then apps and source addresses (IPv6: a /64), then connections. A shared connection counts for its app with the fewest connections | Slower reads; `overloaded` after 2 s in a queue |
| A connection has more than 64 fragment reads in progress | Serves them from a separate share, at three times the charge for lists. If they are lists and readers are over their rate, so are all anonymous lists from its address | Its sends block; `overloaded` after 2 s, or 30 s if it is anonymous |
| Apps upload more large frames than their pool holds | Reads the next one when memory is free. Apps get equal bytes, so a smaller frame overtakes larger ones | Its sends block. After 8 s it connects and sends again |
| The CPU or the disk is short (`vote_delay_seconds` rises) | Refuses nothing, and reads its connections in turn. Repair and completions [yield](../docs/repair.md#yielding-to-writes) | Higher latency. The SDK keeps fewer writes in flight, and refuses those that cannot start in time |
| An app has 128 votes with no certificate after 4 s | Refuses its new writes until those are [resolved](../docs/repair.md#completion) | `too_many_unresolved` |
