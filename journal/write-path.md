# The write path on one machine

## Problem

32 cores at 300 blocks a second are 107 ms of CPU a block. The client takes 14 ms, which leaves each of 100
validators 930 us. Commit `18ebac9` needed 1,334 us, and failed writes (baseline.md).

Unless a row says otherwise, figures are from `scripts/bench-local` at nominal load for 10 to 12 s, on fresh
virtual machines with 32 AMD EPYC cores without AVX-512. **Most variants ran once**, so differences under about
40 us are noise. The first run on a new machine formed a backlog in five of six cases, whatever its settings.

## Roofline for one block

| | CPU | Disk | Network | Round trips |
|---|---|---|---|---|
| Validator | 355 us on an idle machine: vote 187, app signature 42, certificate 119, hash 8. Up to 553 us with all cores busy | 16.4 KB, and a share of one sync | 16.2 KB in, 0.1 KB out | |
| Writer | About 3 ms: encoding 0.5, two aggregate checks of 1.3 | 512 KiB and one sync | 1.62 MB out, in 200 sends | 1, after its own sync; two-step 2 |
| Reader | About 1.7 ms: decoding and encoding again 0.6, one certificate 1.1 | 34 reads on validators | 0.54 MB in | 1 for a blob, 2 by sequence |

Validators' cryptography alone is 11 to 17 cores at nominal load. Two-step adds a second vote, 6 to 11 cores.

## Profile after the first round

`perf record -a`, as a share of the 32 cores: idle 25%, the runtime threads of validators and clients 49%,
background threads (certificate batches, maintenance) 18%, encoding and aggregation 3%, commits 2%, reads 2%.
Field multiplications in blst are about 31%, and Ed25519 about 5%. In a profile with a 10 ms interval, all system
calls were 11% and the allocator under 3%. Most of what remains is cryptography.

## What each change gains

| Variant | Validator, us a block | p50, ms | p99, ms |
|---|---|---|---|
| No commit interval, old grace period, busy host | 1,012 | 1,503 | 2,320 |
| `baseline`, two runs | 790, 808 | 49, 49 | 116, 125 |
| Interval 8 ms | 771 | 36 | 121 |
| Interval 32 ms, without deferred polling | 738 | 46 | 121 |
| Interval 32 ms, with the old grace period | 704 | 46 | 107 |
| **Interval 32 ms**, five runs | 683, 708, 689, 697, 679 | 43, 45, 43, 44, 43 | 107, 90, 105, 72, 68 |
| ... with mimalloc preloaded | 674 | 43 | 104 |
| ... with CUBIC in place of BBR | 683 | 43 | 94 |

The p99 of a short run is mostly its first second. Later seconds have 50 to 75 ms.

- **A commit interval** gains about 60 us, from `baseline` to the row without deferred polling. It applies only
  after a commit that had two or more waiters, so one app that posts back to back does not wait.
- **Deferred polling** gains about 45 us more. While the next commit is scheduled, an idle runtime sleeps on a
  condition variable and not in `epoll_wait`, so proposals and certificates share one wake-up. A finished job ends
  the sleep. The price is that reads wait up to one interval too.
- **The interval is a setting**, because it trades latency for CPU. With 4 validators and 30 KiB blocks on a shared
  machine, 2 ms gave a p99 of 11 ms at 1,400 us, and 32 ms gave 102 ms at 1,127 us. A local network lengthens it
  when validators share cores.
- **Waiting longer for late votes** gains nothing measurable in a healthy run. The grace period is now four times
  the time to the quorum, up to 250 ms. After a quorum slower than 300 ms it is twice that time, up to 1 s, and the
  next proposal waits for the fuller certificate, so that a backlog's bitmaps are equal too. With 33 invalid voters,
  the old rule gave a p99 of 5.4 s that was still rising, and the new one a level 2.8 s.
- mimalloc and CUBIC are within the noise, and were not adopted.

## What failed

- **The 10-minute run.** After 20 s a backlog formed and never drained, although a block cost only 770 us. One
  sample during it showed 74% CPU, 24% I/O wait, 537 MB/s written and 283 MB/s read by the scrubbers.
- **Wrong guess: the scrubbers.** They read 430 MB/s in all. At a sixteenth of the rate, a 170 s run still had a
  backlog throughout, with up to 24% I/O wait. It was the first run on its machine, so it does not clear them either.
- **Not yet separated:** in four other long runs, the latency rose about 40 s after the validators started, and in
  the one that was sampled, CPU use rose from 79% to 91%. The background full pass starts then, on all validators at
  once, and the 40 s retention ends soon after. A run that started its load after the pass did not tell the two
  apart: as the first on its machine, it had a backlog from the first second, and a stall with 32% I/O wait at
  about 25 s. With `--timeout 5s`, 69% of its writes failed, and validators received 7.3 times the certified payload.
- **Invalid votes.** A search that stops at the quorum would help only against liars that answer first, and sharing
  suspects between a process's apps would flatter the benchmark. Neither was built.

Not tried: fat LTO, `O_DSYNC` or io_uring, fewer TCP acknowledgements, and tables for app keys. Signing eight votes
at once with AVX-512 IFMA would attack the largest item, but needs our own field arithmetic and other hardware.

## Second round: why the backlog never drained

Two causes started a backlog, and three kept it.

| | Finding | How we knew |
|---|---|---|
| Start | The background full pass, on all validators at once ([background-work.md](background-work.md)) | Latency rose 40 s after the validators' start in two runs, on a machine whose disk does not stall. It stopped once the pass was cheap |
| Start | On one kind of host, the disk | See below |
| Persistence | Apps that were behind sent the quorum's bitmap, unless the quorum had taken 300 ms. The network settled near that threshold | In a backlog, certificate checks took about 320 us a block, against 137 us without one |
| Persistence | A validator that had not signed was sent the quorum's certificate, although the fuller one had been submitted. So the slowest validators got the dearest work | Reading |
| Persistence | A certificate in a running background batch was checked again when its successor arrived | Reading |

### What each change gains by itself

Each against its parent, alternately, three runs of 20 s at nominal load on an idle 32-core machine without AVX-512.
"Liars" is `FAULT=invalid-votes FAULT_DELAY=2`, which starts a backlog of about a second.

| Change | Load | Figure | Parent | With it |
|---|---|---|---|---|
| Votes report congestion, and the fuller certificate is attached (`229bebb`) | Liars | p50, ms | 1,059, 1,003, 971 | 657, 739, 664 |
| | | Client, ms a block | 22.4, 21.9, 22.4 | 19.5, 19.0, 19.0 |
| A background batch waits for its apps' next proposal (`4d712e3`) | Healthy | Validator, us a block | 707, 682, 675 | 660, 655, 641 |
| | | p99, ms | 136, 65, 66 | 80, 72, 85 |
| No second check, shared batches in congestion, random batch starts (`78be3d4`) | Liars | p50, ms | 1,067, 1,370, 1,417 | 676, 1,045, 835 |
| | | Validator, us a block | 788, 816, 814 | 767, 788, 764 |
| A submission carries the signature's `y` (`37acfe9`) | Healthy | Validator, us a block | 654, 641, 638 | 660, 591, 600 |

The host took CPU time from the first run of the second row's parent, from two of the parent's runs and one of the change's in
the third, and from the first run of the fourth change. The third gain may thus be overstated.

Longer batches made the p99 worse at first: all validators receive the same certificates, so they all started a batch of 200 at the
same moment. That is why a batch now starts up to a fifth of its wait early, at random.

Two changes were not timed by themselves:

- **The send order** serves the quorum's most distant member first. It changes nothing on one machine or a LAN. It was timed later, in [tail-latency.md](tail-latency.md).
- **A queued post gives up with a fifth of its timeout left.** With a 10 s timeout, a long backlog had halved the goodput: every call
  started just before its deadline, and validators received 4.7 times the certified payload. In virtual time, at twice an app's
  capacity, 18 of 100 posts were certified without the rule, and at least 49 with it.

### The disk that stalls

On the idle machines without AVX-512, every run of 70 s or more had stalls of 5 to 10 s, about 30 s apart, whatever the commit.
**Wrong guess: index merges**, which come every 27 s and discard files. Some stalls had no discard. `experiments/disk-write DIRECTORY 70
preallocated+direct`, which has no certda in it, stalled in six of six runs: the disk takes about 650 MB/s at 1 ms for 25 to 50 s, and then
350 to 450 MB/s at 100 to 170 ms, for a p99 of 1.6 to 6.0 s. Nominal load needs 643 MB/s, so no code can hold T1 there. After such a stall,
the backlog now falls by about 0.2 s each second. [Machine A](performance-release-0.1.md#one-machine) has no such limit.

### Tried, and not kept

One run of 15 s each on a busy machine, so gains of this size are near the noise.

| Variant | Result | Why not |
|---|---|---|
| mimalloc or jemalloc | About 20 us a block, 3% | A C dependency for a gain that we could not separate from noise |
| Fat LTO with one code generation unit | About 6 us a block outside cryptography | The build took 5 minutes |

Rejected by calculation:

- **A cofactor witness**: the app sends the signature divided by the cofactor, so that the validator's product is in the subgroup
  by construction. It saves about as much as the `y` coordinate, and needs a new argument for S6.
- **Relaying certificates** in batches through a few validators would save about 70 us a block, and put faulty relays on the write path.
- **Asking only a quorum to sign** saves about 55 us, but the slowest of those then sets the latency, and bitmaps differ.
- **Ed25519 with AVX-512** exists only in a crate that its authors mark as alpha.

### What remains

A validator's block, in us, from a profile of a late build on the busy machine: vote 223, certificate about 100 (before the `y`
coordinate), app signature 53, kernel about 100, allocator 35, and about 135 in TLS, framing, hashing, the runtime and the index. The same
cryptography takes 270 to 350 us on an idle machine. So the load itself raises the cryptography to about 1.3 times the idle floor, and
T6's 1.5 would leave under 80 us for everything else.

The two-call flow adds a vote, a commit and a round of messages. At 300 apps it takes all 32 cores: one run of 15 s had a p99 of 197 ms,
and one of 180 s had a backlog from its first second and certified half of its blocks. In that backlog the client's CPU rose from 19 to 35 ms a
certified block. One cause is fixed in the third round, below.

On separate machines a validator takes 1.1 ms a block at nominal load and 0.74 ms at 900 blocks a second. With a commit interval of 2 ms, nearly every
block has its own wake-ups and sync. We kept that, because 8 ms costs 7 ms of latency (overload.md).

With 33 validators out, the slowest of the other 67 sets the latency, and T4 was missed on separate machines by up to 15%. In five regions the p99 with 33
killed was 306 to 520 ms, against 222 to 288 ms on other machines and older code. [tail-latency.md](tail-latency.md) has the profile.

Each app still pays about 60 pairing checks, once, to find 33 invalid votes. On one machine that is a backlog of about 5 s.

## Third round

Each against its parent, alternately, three runs of 20 s on an idle 32-core machine without AVX-512.

| Change | Load | Figure | Parent | With it |
|---|---|---|---|---|
| `post_state` takes its blob from the cache before it waits for earlier states (`7f47c74`) | Two calls, 450 apps, 128 KiB: an overload | Failed of 9,000 | 3,231, 2,326, 1,815 | 1,718, 842, 80 |
| | | Client, ms a certified block | 35.5, 30.4, 28.3 | 25.9, 22.7, 20.3 |
| Only the validators' flag counts as congestion, and no longer a quorum of 300 ms | Liars | p50, ms | 715, 621, 117 | 533, 94, 65 |
| | | p99, ms | 1,671, 1,337, 1,364 | 1,434, 1,439, 1,375 |

The second change makes no measurable difference there. Its gain is on distant links: in virtual time, three back-to-back posts with a quorum RTT of
320 ms took 1,600 ms before it, and take 960 ms. **Wrong guess:** that this rule explained the five-region tail. An app that posts once a second has
submitted its certificate long before its next proposal.

**Two calls still lose throughput in an overload.** Blob posts are concurrent and states are serial, so the blobs run ahead. A blob certificate
that no state follows within a second is submitted and checked too, and the late states are checked in short urgent batches. One profile of that load, in
shares of the validators' CPU: signing and messages 46%, urgent batches 25%, background batches and repair 22%, index reads 6%. Peers exchanged 2.1 bytes for each
byte of payload. Holding the blob certificate while its state waits would remove at most the background share, and delays the repair of a certified blob, so it was not built.

At 250 apps, field multiplication in blst alone is over 40% of the machine. The only large gain left is to sign eight votes at once with AVX-512 IFMA.
No maintained library does that for BLS12-381, and we did not want the vote key in arithmetic of our own.

## The 10-minute run of `171dacc`

It missed T1, with a p99 of 4,575 ms and no failed write. It was not repeated. An attempt before it was void: our shell was still limited to 16 cores,
and 47,878 of 180,000 writes failed.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| p99 of the median second, ms | 54 | 81 | 94 | 145 | 148 | 109 | 103 | 111 | 3,113 | 1,696 |
| CPU time taken by the host, % | 0 | 0 | 1.1 | 2.2 | 2.8 | 1.1 | 0.5 | 3.1 | 5.0 | 11.7 |

The latency follows the host's share, but that does not explain the second minute, which reached 354 ms. I/O wait was 10 to 20%. We took no profile.

To see whether the latest changes caused it, `d505abb` and `171dacc` ran alternately on an idle machine, for 80 s with a retention of 20 s and the data in memory.
The p99 was 111, 50 and 50 ms against 50, 50 and 50, and a validator took 672, 630 and 625 us against 629, 630 and 629. That rules out their CPU cost, but not their use of a disk.

## Findings of the [reviews](independent-reviews.md)

- **Review 2, finding 2** (from reading). `prepare_fragment_record` and `decide` each check the vote window. A timestamp that enters the window
  between them gets a vote, while the fragment's record is up to one clock allowance older. The certificate's arrival renews the promise; otherwise it
  uses up the margin of expiry. Fixed. *Fix:* A proposal that was outside the window when its fragment was recorded is refused. Its retry needs no
  upload.
- **Review 5, finding 5** (certain, bounded by time only). `post_state` takes its blob from the cache before it waits for earlier states. Each waiting
  call thus holds three times the blob's size until its timeout, outside the cache's 8 MiB. *Remedy:* Fixed in `4099f49`: they hold at most 16 MiB.

## Checked by the [reviews](independent-reviews.md)

- **Voting (S2 to S4).** The decision and the append share one guard. The vote leaves after the sync and a second check for lost locks. A failed sync
  is final. No lock is held across an await except async ones. (Review 1)
- **Catch-up (S8 to S10).** Answers are synced before they count, and only app-signed locks are adopted. `2f + 1` peers also suffice when `n` is not
  `3f + 1`. A certificate cannot frame a validator as having lost locks, because it holds only real votes, whose locks were synced. (Review 1)
- **Claimed blobs.** A permit ends with the wait for earlier states, also on a timeout or a cancellation, and no call waits for one. (Review 6)
