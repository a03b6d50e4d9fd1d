# The writer's CPU for a block

The first part is about the writer with a write-ahead log. [The second](#the-writer-without-a-log) has the current design and profile.

## Problem

A 512 KiB block among 100 validators cost its writer 13.3 ms at `8c8d821`, and T6 asks for 6 ms. **That is still missed.**

All figures are from one 32-core machine at a load average of 200 to 500, with the data in memory, so latencies mean little. CPU time
varies by about 10% between runs, and falls when a run has a backlog, because messages then share wake-ups. "Concurrent" variants ran
at the same time, on different apps of one network. The others ran in turn.

| `certda bench`, in turn, ms a block | `8c8d821` | Now |
|---|---|---|
| 100 validators, 30 apps, 512 KiB | 10.9, 11.8, 9.3 (the first and the last with a backlog) | 11.0, 11.5, 9.7 |
| 4 validators, 10 apps, 4 KiB | 2.9, 3.4, 2.8 | 2.1, 2.1, 2.0 |

## Profile

20 apps on 100 validators, 11.9 ms a block, with pairings in the lanes.

| Share | Work |
|---|---|
| 48% | The kernel, on the runtime thread. It is mostly 200 `sendmsg` calls, which on loopback run the receiver's TCP too. 22% are the two functions that account for waking a validator and for switching tasks |
| 31% | The runtime thread in user space. The allocator has about 5%, copies 1.8% and AES 1.4%. No other function has over 1.2% |
| 13% | Encoding, and the quorum's aggregate check |
| 4% | The second aggregate check |
| 2% | The write-ahead log |

So the cost follows the number of messages, and the kernel's share alone is about the target. The roofline of 3 ms in
[write-path.md](write-path.md) has no term for it.

## What each change gains

| Change | Load | Figure | Without | With it |
|---|---|---|---|---|
| Pairings in the lanes, and kernel entropy; concurrent | 100 validators, 512 KiB | Writer, ms a block | 11.6, 10.5, 10.9 | 10.3, 9.8, 10.1 |
| | 4 validators, 4 KiB | | 3.2, 3.2, 2.6 | 2.2, 2.2, 2.0 |
| A busy app's certificate shares its next proposal's write | 100 validators, one app, 35 blocks of 16 KiB a second | Writer, ms a block | 7.3, 7.4, 6.8 | 6.8, 4.6, 4.9 |
| | | Validator, us a block | 692, 694, 646 | 714, 602, 605 |
| | The same, concurrent, in a backlog | Writer, ms a block | 5.1, 5.3, 7.1 | 5.2, 4.7, 5.8 |
| | 4 validators, 10 apps, 40 blocks a second each; concurrent | | 1.20, 1.12, 1.09 | 1.27, 1.00, 1.06 |
| Kernel entropy, with the lanes in the same build | `certda post`, 4 validators, 4 KiB | CPU, ms | 54, 65, 63 | 28, 30, 27 |
| | | Elapsed, ms | 173, 158, 124 | 106, 61, 81 |
| At most four runtime threads | `certda post`, 4 validators, 512 KiB | CPU, ms | 38, 32, 34 | 22, 21, 22 |
| | | Elapsed, ms | 73, 72, 67 | 62, 44, 43 |
| | The same with 100 validators | Elapsed, ms | 314, 307, 305 | 281, 281, 336 |

**Deferred certificates.** An app whose last two states were under 50 ms apart leaves each certificate on its links until the next request, or for
50 ms. A reader on other connections may wait that much longer for the last state of a burst. An app that posts once a second gains nothing.
The first version had one deadline for the pool, at which it also wrote the certificates of later blocks. Each link now has its own.
With every block read back at once, at 35 a second, no read failed. The median write then took 0.1 to 2.1 s without deferral and 0.4 to 3.8 s with it,
which the load on the machine leaves unexplained.

**Kernel entropy.** AWS-LC starts its CPU jitter source before the first TLS handshake, which was over 40% of the samples of `certda post`.
`.cargo/config.toml` selects its other source, the kernel's generator. A program that uses the SDK sets `AWS_LC_SYS_NO_JITTER_ENTROPY=1` in its own build for the same gain.

## Tried, and not kept

| Variant | Figure | Without | With it | Why not |
|---|---|---|---|---|
| Every certificate waits up to 1.5 s for the next proposal; 30 apps, 512 KiB | Writer, ms; concurrent | 9.6, 9.7, 10.2 | 8.0, 7.7, 8.3 | Readers would see each state a second late |
| | Validator, us | 808, 836, 892 | 757, 818, 874 | |
| No second aggregate check; 100 validators | Writer, ms | 10.1, 9.4, 10.7 | 9.9, 9.1, 10.3 | It saves the writer 0.3 ms, and costs the validators 12 to 22 ms in all |
| | Validator, us | 808, 836, 892 | 1,024, 953, 1,055 | |
| The same; 4 validators, 4 KiB, concurrent | Writer, ms | 2.2, 2.2, 2.0 | 2.1, 1.8, 1.6 | The slowest validator would be in no bitmap, where it finds the votes that its log has lost |
| mimalloc, preloaded; concurrent | Writer, ms | 11.9, 8.6, 8.7, 8.8 | 11.8, 8.6, 8.9, 8.7 | No gain, so resident memory was not compared |
| jemalloc, likewise | | | 10.2, 9.0, 9.6, 9.1 | Likewise |
| Huge pages for a 64 MiB body in the gateway | Gateway CPU, ms | 400, 580, 440, 360 | 400, 530, 770, 690 | Page faults fell from 17,400 to about 1,200, but no time did. Worth repeating on an idle machine |

Not tried:

- **A certificate sent at once to `f + 1` validators only**, and to the others with the next proposal. It would gain up to two thirds of the first
  row above, and cost a prompt reader further round trips.
- **Sending on several threads** saves no CPU. Its effect on the latency needs idle cores to measure.
- **One batch for a busy app's aggregate checks**, and the cached lines of the committee's key for the second check.

## The writer without a log

It cost 12 to 16 ms, and **6 ms is still missed**. All figures are from `certda bench` on a Zen 5 virtual machine with IFMA, at a load average of 70 to 130
from other work, so caches were cold and latencies mean little. Runs last 5 s, and include the final flush. Variants ran concurrently on one network,
pinned to 8 cores, and fragments have their nominal size. Two runs with 100 validators and 300 or 140 apps had backlogs of seconds on this machine.

### Profile

`perf record -e cpu-clock` of the workers, in us a block, with the poller but before jobs ran inline. Sampling adds about a tenth.

| | 25 validators, 300 apps | 50 validators, 60 apps |
|---|---|---|
| `send`, with the receiver's TCP and wake-up | 982 | 3,481 |
| BLS: two checks | 1,106 | 1,170 |
| Task switches | 647 | 729 |
| `epoll_wait`, `recv`, other kernel time | 460 | 584 |
| certda-net | 331 | 497 |
| rustls and AES | 303 | 549 |
| Allocator and copies | 314 | 518 |
| tokio | 237 | 257 |
| The writer's logic, and other | 440 | 612 |
| Coding and hashing | 127 | 271 |

At 60 apps the validators answer at once, so each `send` wakes one and takes 23 us. At 300 they work in batches, and it takes 13 us.
The three sends to each of 100 validators thus take 3.9 ms. With BLS and coding that is 5.5 ms, before any reply is read.
User space takes about 40 us for each validator. No function of the transport has over 1%: the time goes to the first touch of each connection's state.
The prototype that needs 4.7 ms shares connections among apps, and works in ticks of 10 ms.

### What each change gains

Writer CPU in ms a block, one figure for each run.

| Change | Load | Without | With it |
|---|---|---|---|
| One poller and one silence timer for each pool | 50 validators with batches of 32 ms | 8.61, 8.52, 7.64 | 8.32, 8.27, 7.37 |
| Its pauses | The same | 8.32, 8.27, 7.37 | 7.65, 7.50, 6.89 |
| | 25 validators with batches of 16 ms | 5.04, 4.77, 5.35 | 4.93, 4.81, 5.41 |
| Slack, decoding in place, response times in a vector | 25 validators | 5.30, 5.03 | 5.02, 4.79 |
| Short jobs inline | 25 validators | 4.93, 4.81, 5.41 | 4.80, 4.61, 5.17 |
| | p50 of the same, ms | 36.5, 92.5, 84.7 | 34.8, 90.2, 78.4 |
| All of these | 25 validators | 5.41, 5.17, 6.00 | 4.80, 4.61, 5.17 |
| A certificate waits for the next request; pauses | 100 apps on one `Client`, 25 validators | 2.54, 3.13, 3.19 | 2.42, 2.96, 3.05 |
| Small requests wait for others | The same | 2.42, 2.96, 3.05 | 2.29, 2.67, 2.77 |
| | p50 of the same, ms | 243, 49, 79 | 251, 52, 88 |
| All transport changes | The same | 3.60, 3.50 | 2.93, 2.84 |
| Pauses, where validators answer at once | 50 validators, 60 apps | 6.45, 7.32, 6.95 | 6.27, 7.23, 7.02 |

**The poller.** tokio cannot ignore a socket for a while, and a library does not own its runtime. So a pool keeps its sockets in an epoll instance of its own, and
masks that during a pause. A pause lasts as long as half of the missing replies take at the rate so far, so the last ones are read at once. In a model with evenly
spaced replies, a quorum of 67 takes at most 14 wake-ups. It needs dense replies: 25 validators over 16 ms gain nothing.
A response to a single call may be large, so it still goes to its link's task, and readers decrypt on several threads.

The first version lost a wake-up: the kernel reports nothing when an item that is still in a ready list is unmasked. Later replies hid that in every test. With 8 of 25
validators killed the last reply is needed, and 1% of the writes waited a second for their app's next block. The poller now reads once more after it unmasks.

**Deferred frames.** The pool now decides, instead of each app, so a gateway's apps gain although each posts once a second. A fragment never waits.

**Inline jobs.** [certificate-submission.md](certificate-submission.md) rejected them because they stall other apps. But queuing 100 requests already holds the thread for
1 to 2 ms, and a budget of an eighth of the thread's time sends a burst to the other cores. A bisection for new liars can hold the thread for longer, once.

### The wait for the fast quorum

The old rule waited for a round trip, and at least 25 ms, for validators whose fastest recent answer was soon enough. After a miss it skipped 1, 3, 7 and more waits.
With 100 validators in five regions, 14% of the writes waited and missed, and 2% succeeded, so the p99 was four round trips.

Confirming at once never costs latency, since the two race. It costs each validator a request and a record, which matters on a loaded network. So a write now waits
for twice its quorum's time, at most 25 ms, or for twice the queueing in that time, at most 100 ms. It does so only while about two of three recent fast quorums came
within that wait, which a write observes whether or not it waits. The figures are from tests in virtual time. Separate machines have not run the new rule.

| Case | Before, ms | Now |
|---|---|---|
| Round trip of 4 ms, the first block after two validators fall silent | 37 | 20 |
| Round trip of 4 ms, and 20 ms for two validators | 24 | 12 |
| Round trip of 100 ms, a validator that is late at times | up to 400 | at most 325 |

With 25 validators, 60 apps and 128 KiB blocks, in turn, and the fault present from the start. No write failed.

| | p50, ms | p99, ms | Writer, ms a block |
|---|---|---|---|
| No fault | 9.4, 8.6, 10.6 | 21, 19, 23 | 4.2, 4.2, 4.8 |
| 8 killed | 10.8, 9.3, 7.3 | 31, 21, 16 | 3.9, 4.1, 3.8 |
| 8 paused | 9.6, 11.2 | 19, 23 | 3.9, 3.9 |
| Two calls, no fault | 13.1, 9.2 | 40, 17 | 4.9, 4.5 |

### Bytes

The TCP payload for one validator of 100 and a block of 512 KiB, from `ss`. A frame's header and its TLS record add 42 bytes to each request.

| Flow | Bytes | Ratio | Without headers and TLS, calculated |
|---|---|---|---|
| `post_block` with a confirmation | 17,100 | 3.26 | 3.23 |
| Two calls | 16,947 | 3.23 | 3.20 |

`certda bench` reported 3.18 without headers and TLS for a healthy network. So only a block of two round trips is clearly within 3.2.
A confirmation repeats the round and the header. One that named the prepared intent instead would save an estimated 240 bytes.

### Tried, or rejected

| Variant | Result |
|---|---|
| Huge pages for the heap, against TLB misses | 4.24, 4.26, 4.21 ms became 4.19, 4.19, 4.18 |
| The second check inline too | 4.87, 4.57 ms became 4.72, 4.52. Not kept, since it would delay the app's next block |
| A pause for a broadcast whose task was just woken | Where validators answer at once it cost 2 to 3%: its timer fired after the last reply |
| No check of the late votes | Not tried again. One liar could then make every submitted certificate invalid |
| A confirmation only to the fastest 80 | Not built. It saves 6% of the messages, and waits for the 84th percentile instead of the 67th |
| Every certificate waits for the app's next block | Not built. `ss` shows 7 packets for each block and validator, and this would remove 2 or 3. Readers would see a state a second late, unless a validator could ask for it |

## Fewer bytes and messages

### Bytes

The confirmation repeated the round (128 bytes) and the header (136), and the proposal and the certificate each repeated the header.

| Option | Result |
|---|---|
| New requests that name the prepared intent | Not built. A validator that missed the intent needs a refusal and a further round trip, and every rule that reads a request needs a second form |
| **Both ends of a connection keep each app's last intent** | Chosen. A connection delivers in order, so a reference cannot miss. After a reconnection the cache is empty and the full form is sent. Validators decode the same requests as before |
| A ring of the last 32 intents, which would serve an app that pipelines | Not built: 8 KiB at both ends of every connection, and a search for each request |
| Omit the round from `Prepare` too | Not built. It saves 127 bytes, and expanding the payload would copy the fragment |

A confirmation saves 263 bytes, and a proposal and a certificate 135 each. With 100 validators, 30 apps and blocks of 512 KiB, validators received 3.121 and 3.119 bytes for each byte of a block, and 3.132
with 33 of them killed. The four frame headers and TLS records add 0.032, by calculation, so **3.15 replaces 3.26**. Two calls save 397 bytes, which gives a calculated 3.16.
The cache takes 0.35% of the writer's samples. An app with several blocks in flight saves less, since a later intent has replaced the entry. So do apps that share a connection and an entry.

### A confirmation to fewer validators

The traces of [100 machines](where-the-time-goes.md) were replayed with the confirmation sent only to the first validators that answered the `Prepare`. That is optimistic, since it knows the order of answers that had not arrived yet.
It leaves out what fewer packets would gain. The cells are p50 and p99 of the round, in ms.

| Confirmation to | Messages saved, of a write's 700 | Run A | Run C | 15 apps |
|---|---|---|---|---|
| All | 0 | 10.6, 52 | 12.5, 1,213 | 10.4, 31 |
| The first 90 | 3% | 10.6, 54 | 12.5, 1,225 | 10.7, 31 |
| The first 80 | 6% | 12.1, 57 | 13.6, 1,231 | 11.7, 33 |
| The first 67 | 9% | 22.0, 131 | 29.8, 1,428 | 20.8, 69 |
| Each validator once it has answered the `Prepare` | 2 to 4% | 12.5, 57 | 14.5, 1,274 | 12.3, 33 |

Each variant that saves more than 3% of the messages lengthens the round by 9% or more, and needs a timer for the validators that fail in between. None was built.

### After a third of the validators is killed

With 100 validators and 30 apps, in one run, a block cost its writer 12.6 ms before the kill and 13.7 ms after it, although it sent a third fewer messages. `socket`, `connect` and `close` had 10% of the samples.
A link's backoff is at most 1 s, so an app that posts once a second tries each dead validator once for each block. We infer that this, through a tunnel, and the retries of 750 ms rounds doubled the CPU time on separate machines.
A longer backoff would withhold fragments from a restarted validator, and repair costs 34 times more. So it stays.
