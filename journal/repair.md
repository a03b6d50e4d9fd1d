# Repair: what is compared, and who decodes

## Problem

A wiped validator must find out what it lost and get it back, at a cost that follows the difference
and not the history, while 33 peers lie. Blobs whose certificate is hidden (S11) and invalid
encodings (S12) must survive too.

## What is compared

The starting design compares digests of *blobs* over time buckets. That does not converge. A retry
gives one blob different timestamps on different validators, so it falls into different buckets. A
blob that reached fewer than `k` validators can never be repaired, so its bucket differs for ever,
and an app can plant one in every bucket.

| Option | Outcome |
|---|---|
| One digest tree over blobs | Rejected on paper, for the two reasons above |
| A cursor into each peer's log | Converges, but each blob is listed by 66 peers: 66 x 40 B is 17% of a 15.4 KB fragment, against a budget of 2% |
| Certify hidden blobs with fresh votes | Converges, but lets any validator renew any blob's retention, or needs votes outside the window (S4) |
| **Digests over certificates, cursors over uncertified fragments** | Chosen |

Certificates keyed by (timestamp, subject hash) are a grow-only set of self-verifying items, so their
digests always converge. Fragments without a certificate are rare, so the cursor's cost of one listing
for each holder does not matter. A listed blob is repaired only after `k` validators claim it, so an
honest one has charged the app for it. Its timestamp is the `k`-th latest claim: the latest would
let one liar keep a blob alive for ever.

Bucket hashes are hashes of sorted keys, not sums or XORs. An app chooses its own keys, and could
make a set of them cancel.

The comparison reads a peer's uncertified list before its certificates. A certificate that arrives
in between moves its blob from the first to the second, so the other order can miss it.

## Who decodes

The validator that lacks a fragment asks a repairer drawn from the blob id. With 33 validators
recovering, each blob should still be decoded once.

| Option | Outcome |
|---|---|
| Pull, with a cache of decoded blobs at the repairer | Rejected on paper: a 32 MiB cache on each repairer spans about 4,000 blobs, so requesters that start a few seconds apart never share a decode |
| **Pull by one, push to all** | Chosen. The repairer asks every validator that recently made a request which of the batch it needs, and sends those fragments. No cache |

Every fourth attempt at a blob is the validator's own plain repair. Without it, a run of lying
repairers could make a validator give up on an uncertified blob and report `ready`.

"Fewest holders first" uses the certificate's signer count. Polling all peers for each blob would
cost 100 x 32 B, a fifth of the fragment.

## Measurements

100 validators on separate 2-core VMs under nominal load, one run each. Rates are fragments a second for
each recovering validator; ingest is 300. "Moved" is what all validators received from each other, for each
byte restored. The least possible is 35 for one validator, 4.4 for 10 and 2.0 for 33.

| Version | Lost | Rate | Own download | Moved | Write p99 each second |
|---|---|---|---|---|---|
| First | 1, 2 cores | 2,050 | 1.10x | not measured | not measured |
| Imports in large batches | 1, 2 cores | 1,670 (another VM) | 1.07x | 37x | 41 to 86 ms |
| | 1, 8 cores | 3,370; 5,300 once started | 1.08x | 38x | 47 to 116 ms |
| | 10 | 1,180 | 1.13x | 14x | 72 to 227 ms |
| | 33 | 710 | 1.14x | 6.1x | up to 983 ms |
| | 1, plain repair | **0** | | | |
| Adaptive window, batches of 8, 3 imports at a time | 1, 8 cores | 3,480 | 1.06x | 38x | 40 to 69 ms |
| | 10 | 930 | 1.11x | 6.6x | 29 to 60 ms |
| | 33 | 580 | 1.18x | 3.0x | 47 to 287 ms |
| | 1, plain repair | 56 | 45x | 55x | 28 to 45 ms |

- **Wrong guess: batch size.** A profile showed certificate checks at 30% of the two cores, in batches of 8
  to 230 with differing bitmaps. Importing up to 1,024 at once, all or nothing, gave no gain that we could
  separate from the difference between VMs.
- **Plain repair restored nothing.** Sixteen imports filled the six background threads, and each decode
  queued behind them. The same path is the last resort against lying repairers, so this was a real bug.
- **Each blob was decoded about four times** with 10 or 33 lost. Every recovering validator kept up to 134
  batches in flight, could not keep up with what was pushed to it, and so missed offers. The window follows
  queueing delay. It cut the traffic by half and the write latency by more, and costs a fifth of the rate.
- **What limits the rate** is the recovering validator's CPU. It verifies every certificate (S6) without a
  cached message hash, about 320 us on these VMs, and the tunnel and the store take about 500 us more. Two
  cores cannot reach 6,000 a second. Trusting f + 1 peers' word for a certificate would remove the first cost,
  but needs a digest of certificate bytes, which differ between validators, and a change to S6. With 8 cores
  the window limits the rate, which keeps writes within T4; without it the rate was 5,300 and they were not.

## Faulty peers

The promise check saw 11 wiped validators take 200 to 254 s beside 11 Byzantine and 11 cut-off peers. In
the simulation (13 validators, 3 faulty peers, 80 blobs, `simulation/repair_tests/`) the time to `ready` was:

| Faulty peers | None | Partitioned | `lying-repairer` | `repair-flood` | `false-inventories`, `silent`, `slow` |
|---|---|---|---|---|---|
| Before | 2.9 s | 41.7 s | 21.7 s | 2.9 s | 2.9 s |
| After | 2.75 s | 3.15 s | 3.6 s | 2.75 s | 2.7 to 2.75 s |

A batch held its blobs and its window slot for the whole 20 s timeout. The other causes need scale, and come
from reading the code. They were fixed together, so none has a figure of its own.

| Cause | Fix |
|---|---|
| Stalled batches filled the window, and the scheduler preferred the longest queues, which were theirs | A batch leaves the window after 5 times the median, taken over repairers so that each has one vote |
| 13 stalled queues of 64 blobs reached the total at which the sweep paused | The sweep follows the median queue, and a full queue overflows to the next candidate |
| One late batch in three held the window at about 20 (x0.95 against +0.5) | Equal steps, so the window follows the median |
| A repairer awaited every recipient's `GetNeeds`, up to 1 s, before it answered the requester | A task and a record for each recipient |
| A flood's invented blob held one of two decoding slots while the fetch waited for 67 denials | A repairer skips blobs that it does not know |
| Silent peers occupied the 16 turns of a comparison, and a liar's poll held the lock that all polls took | Turns start while verification has room; a scan waits at most 250 ms for that lock |

## Leases

Leases on time ranges made other turns fail, so peers could take them in turn for ever.

| Option | Outcome |
|---|---|
| No leases | Rejected on paper: each concurrent turn downloads and verifies the same certificates |
| Bar a peer that overruns its lease | Rejected on paper: one real certificate for each lease keeps a whole range blocked |
| **Advisory leases on single keys** | Chosen. Invented keys block nothing, and a turn takes the keys over after 3 s. Each turn now lists the range, at 40 B a key |

The simulation did not reproduce the delay with the old leases, even with liars that stall for 4.8 s. The bound rests on
the design and a unit test.

## Roofline, and the second round of measurements

100 validator VMs, 99 of 2 cores and one of 8, with 10 load hosts; 5 min retention; one run each. CPU is in
busy cores of the whole VM, of which the tunnel and the kernel take about half.

| Cost | Measured | Limit that follows |
|---|---|---|
| Nominal writes | 0.8 of 2 cores | 1.2 cores are left for repair |
| One decoded blob, summed over the repairer and 34 holders | 16 ms (1.73 cores each at 5,540 a second) | 7,400 a second with 99 donors at 100% CPU |
| The same with 33 lost, pushes included | 22 ms (1.8 cores each at 2,940 a second) | 3,600 a second with 67 donors at 100% |
| Importing a certificate on 2 cores | About 0.45 ms | 4,400 a second |
| Receiving a fragment on 2 cores | About 0.35 ms | With the import and its own votes, about 1,500 a second |

So on these VMs 6,000 a second needs donors at 90% CPU, which T4 does not allow, and 2,400 a second exceeds the two cores of a
recovering validator. The certificate check is no longer the limit for one validator: 8 cores import over 10,000 a second.
We therefore did not weaken S6 to skip hash-linked predecessors.

Rates are the median validator's, from the wipe until it had 90% of what it restored in the run.

| Version | Lost | Faulty peers | Blobs | Rate | Download | `ready` after | Write p50 / p99, ms |
|---|---|---|---|---|---|---|---|
| A: the fixes above; repairer by fragment 0 | 1, 8 cores | | 39,000 | 4,320; 5,500 in the best 4 s | 1.13x | | p99 68 to 78 in each second |
| A | 33 | | about 85,000 | 920 | 1.17x | over 63 s | 100 / 423 |
| A, faster batch verification | 11 | 11 Byzantine, 11 paused for 35 s | 77,000 | 980 | 1.2x to 1.9x at the end, with later work as a repairer | 46 to 93 s | 37 / 101 |
| B: certificates first; yield from 6 ms, holders too | 1, 8 cores | | 102,000 | 4,430; 5,500 in the best 4 s | 1.15x | | 24 / 74 |
| B | 33 | | about 73,000 | 820 | 1.14x | 64 s and more | 38 / 154 |
| B | 11 | 22 Byzantine | 70,000 | 1,330 | 1.13x | 52 to 74 s | 23 / 64 |
| C: offers continue while they are accepted | 10 | | 75,000 | 1,740 | 1.11x | 46 to 53 s; two had not after 54 s | 21 / 52 |
| C | 33 | | 75,000 | 1,360 | 1.13x | 55 to 71 s | 30 / 144 |

The Byzantine peers ran `repair-flood`, `lying-repairer`, `false-inventories`, `silent`, `slow` and `corrupt-fragments` in equal shares.
No write failed. A wiped validator votes after about 42 s, so `ready` cannot come before 45 s.

- **Wrong guess: import skew causes the repeated decodes.** With 33 lost, each blob was decoded three to four times. Importing certificates
  first (B) left that unchanged. The cause was that a validator which others' requests kept supplied made no requests, dropped off the
  repairer's list after 10 s, and fell behind. Fixing that (C) raised the rate from 820 to 1,360. C also had other changes to the
  write path and the store. The gain of "certificates first" alone was not measured.
- **With 33 wiped, p99 is mostly not repair's.** Until they vote, a write needs all other 67. A run with nothing to repair had a p99 of 89 to 360 ms in each
  of those seconds. Once they voted, version C had 33 to 52 ms while it was still repairing.
- **The yield threshold was too lax.** Healthy votes take 1.5 ms beyond the commit interval, and 3 to 4 ms on the slowest tenth of the VMs. At 15 ms the donors
  were saturated before they paused.
- **Floods.** With B, three `repair-flood` validators caused 310 decodes a second and 0.04 cores on each validator. Write p99 in each second was 44 to 99 ms, and 64 over the
  run; it was 42 to 83 in the seconds before the flood.

## Late writes

Fixed grace periods of 2 and 3 s made a validator that lags behind its apps fetch certificates and request fragments that were already
queued for it, at 35 times the bytes. In the simulation, with an app's messages held for 5 s at a time, 130 blobs were repaired needlessly
in one such period, and none with grace periods that follow the lag. The effect on a one-machine backlog was not measured here.

The lag was first one average over all submissions, which one app could raise by resubmitting old certificates. Sampling after
verification would not help, since those are valid. It is now the lower median of the averages of the apps that submitted in the last 30 s.

## `ready`

`ready` meant an empty backlog at that instant, so any missed write ended it for a second. It now holds from the first empty backlog after a
full comparison. We rejected "no missing blob is older than the comparison": an app that posts a lost blob again moves its timestamp
past that bound, although the validator had signed for it.

## A comparison's time bound

A full comparison first fetched certificates only up to its own start. The simulation found, in 4 of
100,000 seeds, a certificate made *during* the comparison that took a blob off a peer's uncertified list while
being newer than the bound. The validator reported `ready` and denied the blob. The bound is now read after
each peer's list.

## Proofs that stayed uncertified

The [promise check](promise-check.md) of 2436f1f, on 100 machines, reported a recovery of 306 s and three backlogs
30 s after the load. Seconds count from the load's start.

### Evidence

The time from `caught up; voting` to `inventory compared`, in the validators' logs:

| Started at second | Validators | A silent peer | Median | Range |
|---|--:|---|--:|--:|
| 585, wiped | 32 | No | 9 s | 7 to 18 s |
| 750 | 21 | Yes | 14 s | 7 to 51 s |
| 830, power loss on all | 97 | Yes | 62 s | 8 to 107 s |
| 955, restored | 11 | Yes | 64 s | 63 to 65 s |
| 1165 | 11 | Yes | 65 s | 64 to 76 s |
| 1230, wiped | 11 | Yes | 64 s | 63 to 66 s, and 109 s for validator 52 |
| 1425, power loss on all; partition from 1475 to 1521 | 97 | Yes | 100 s | 98 to 111 s |
| 1710 | 34 | No | 4 s | 2 to 6 s |

The 64 s are the 60 s wait for unreachable holders. Blobs left by the power loss cannot explain seconds 1165 and 1230,
since the retention was 5 minutes. The backlogs were of one blob, came and went between polls, and moved no repair counter.

### Causes

1. **A voter stored a proof's fragment at its own time**, after the download. That is later than the proposal, so the certificate
   did not cover the promise. Voters listed the proof's blob as uncertified until it expired, with differing timestamps. One
   missing answer could then raise the `k`-th latest claim, which leaves the blob undecided. The run certified 57 proofs.
   The promise now dates from the proposal. A first limit, the vote window, left the same gap after a slow download; it is now half of the retention.
2. **A poll made every blob with `k` claims expected**, even if the validator already kept it from the proven timestamp. The
   next sweep removed it within 500 ms. No fragment was missing. The poll's results now pass the same filter as the peer's list.

In the simulation, with 13 validators and a retention of 5 minutes:

| Scenario | Before | Second fix alone | Both |
|---|--:|--:|--:|
| Four proofs, three silent peers: `ready`, counted from 1 s after a restart | 62.6 s | 61.5 s | 0.35 s |
| Four proofs, no faults: samples with a backlog, of 600 in a minute | 41 | 0 | 0 |
| Three validators promise a certified blob again: the same | 12 | 0 | 0 |

The first and the last are regression tests. The repair scenarios had used unlimited retention, where a promise's timestamp does not matter.

### Validator 52

It was wiped at 1231, voted at 1276, and ended its comparison at 1385 with 46,135 blobs missing. The power loss on all came at 1410,
before it had repaired them. After the restart at 1426, the 60 s wait ran into the partition, in which no validator has `2f` peers.
It ended that comparison at 1536 with 7 blobs missing, 7 s after validator 53, and was `ready` at 1537.

### Not established

- Why its first comparison took 45 s longer than the others'. It answered every status poll, but was the slowest voter of its
  group: it signed 58% of a sample of certificates before the wipe and 39% afterwards, against 72 to 84% and 57 to 87%. The run recorded no CPU figures.
- Which blobs were undecided or in the backlogs, since the logs do not name them. The simulation shows that proofs suffice for both symptoms.
  Writes that a power loss interrupts can be undecided too, so the wait may still follow one.
- Why the comparisons at second 750 did not wait. Equal claims around the `k`-th latest would explain it.
- Whether that recovery now takes under 240 s. The check was not run again.

## What an undecided blob must delay

One uncertified blob beside a silent validator held the whole comparison for 60 s: `ready`, every denial, and turns with all peers that
were repeated every 250 ms and downloaded the certificates of live writes. A dishonest app can post such a blob at will.

| What waited | Must it? |
|---|---|
| The denial of that blob | Yes (S7). After a plain restart too, since a rollback or a zeroed log tail can go undetected |
| The denial of other blobs | No. One with a certificate is on the list of one of the `2f` peers, or among its certificates, so it is missing, expected or undecided here |
| Further turns | No. A holder claims a blob with or without its certificate, so polls alone decide it |
| `ready` after a loss | Yes. It ends the validator's time among the `f`, and the lost fragment may be that blob's. Without this wait, 9 of the seeds 0 to 999 fail, and those that we read are `P1_ready_too_early` |
| `ready` with an intact disk | No: it has every fragment that it signed for. An undetected rollback was never tied to `ready` |

A start could not tell the last two apart: the mark of lost locks ends with the full pass, before the repair, and damage was counted only in
memory. The checkpoint now has one flag. Damage clears it in the batch that records the damage, the end of a full pass clears it before the
mark goes, and `ready` sets it. Its default is the safe one, so a rebuilt index or `--init` on a replacement disk waits.

| Option | Outcome |
|---|---|
| Never delay `ready` | Unsafe, see above |
| Do not wait for a blob whose fragment is stored under an earlier promise | Rejected on paper: a restored validator may have lost a renewal, and the next loss could leave that with fewer than `k` claims |
| Renew such a blob to the latest possible timestamp | Rejected on paper: at each restart, `f` liars and one silent validator could extend any retention |
| Keep repeating the turns, and publish a milestone on the way | Built, and it passed the tests. Dropped, because the repeated turns are the cost under load |
| **Finish the turns, then poll for the undecided blobs** | Chosen |

Requests of one restarted validator in 30 s of the wait, in the simulation with 13 validators, 3 of them silent, and 80 writes:

| | Lists of uncertified blobs | Summaries and keys | Polls | Bytes from peers | The same bytes before the restart |
|---|--:|--:|--:|--:|--:|
| Before | 204 | 225 | 156 | 65,393 | 8,528 |
| After | 30 | 28 | 65 | 9,107 | 7,724 |

Real processes: 31 validators, one silent, 150 blocks of 4 KiB a second, one blob on `k - 1` validators, and then all are killed and started.
The figures are one validator's, over the first 12 samples, 5 s apart. Two alternating runs each, on 16 cores of a machine that was
heavily shared (load average 58 to 94), which exaggerates the latencies.

| | `ready` in sample | Certificates from peers | MB from peers | CPU for each vote | Median write latency of each second, from second 20 |
|---|--:|--:|--:|--:|--:|
| Before | 12; 13 | 714; 201 | 9.3; 8.0 | 1.02; 0.92 ms | Up to 25 s; up to the 30 s timeout |
| After | 1; 1 | 0; 0 | 1.8; 1.8 | 0.74; 0.72 ms | Up to 1.9 s; up to 0.2 s |

An earlier run of the old version used 0.154 cores during the wait, against 0.105 without the blob, and fetched 3,366 certificates. The two
changes, the flag and the end of repeated turns, were not measured apart. Neither ran on 100 machines yet.

A wiped or restored validator still takes the 60 s beside such a blob, and again after a restart in between, as validator 52 did.

## A liar's claim kept an abandoned upload in the backlog

The promise check on one machine abandoned an upload on 33 correct validators, beside a validator that claims every blob. That makes `k` claims
and 33 fragments. Each other validator gave the blob up, found it again at the next holder's list, and so reported a backlog of 1 in
most polls until the blob expired. The 100-machine run ended with the same symptom, but its record does not show the cause.

| Option | Outcome |
|---|---|
| Retry as before, and leave blobs that were given up out of `repair_backlog` | Kept. Neither the repair nor a denial changes, and `ready` was already reached between two attempts |
| Back off for each blob | Not built: it delays the repair of a hidden certified blob whose holders return (S11), and the backlog would still flicker |
| Count a claim only with its fragment | Not built: every poll would download `k` fragments, and a liar can serve one once |

The first attempt still counts, and so does each within 60 s of a start or a loss. That left two problems.

**It delayed `ready` after every restart**, so one liar and one abandoned upload slowed every rolling upgrade. `ready` ends a validator's time among
the `f`, and one with an intact disk lacks nothing that it promised. So with the checkpoint's flag set, `ready` now waits for certified blobs only.
Giving the blob up sooner was rejected on paper: it would also shorten the wait before its denial, which an undetected rollback needs (S7).
With 13 simulated validators, a restarted one is now `ready` at the test's first sample, after 15 s, and a wiped one still is not after 45 s.

**A liar could make it count again at every attempt.** Beside `k - 1` holders, the liar's claim is the `k`-th latest while it is below theirs,
and it can raise that claim by 1 ms at each poll. It cannot exceed the latest honest claim, which precedes the time at which the blob was given up, within the clock allowance.
So a blob now counts again only above that time, which takes a new upload. Never counting it again would be simpler, but would hide that upload's repair.
The cost: if holders of a later, but still old, promise return after the 60 s, the repair no longer counts, as was already so for holders of the same promise.
