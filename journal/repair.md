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

## Findings of the [reviews](independent-reviews.md)

- **Review 1** (not reproduced). A peer that lists invented certificate keys holds the lease on that time range for 5 s. Colluding peers can delay a
  full comparison by taking it in turn. Fixed since: see [repair.md](repair.md#leases).
- **Review 2, finding 7** (from reading). A dishonest peer can keep renewing a lease on a range of certificates. That delays a full comparison, during
  which the validator answers `CatchingUp`. Fixed: see [repair.md](repair.md#leases).
- **Review 4, finding 2** (certain). `ready` is now latched. After a forced recovery, a validator that first compared with other empty ones stays
  `ready` while it fetches from the survivors. The runbook's "`ready` for two minutes" no longer waits for that, although the audit that follows it
  does notice. The metric's help text still says "lacks nothing". *Remedy:* Wait for `repair_backlog` 0. Finding 2 is corrected in the runbook and the
  metric's text. The simulation and the scenarios require an empty repair backlog again.
- **Review 4, finding 3** (certain, bounded). `record_submission` samples a certificate's age before verification. One app that resubmits old
  certificates within its quota raises every grace period by up to 30 s, which delays the repair of other apps' missed writes. *Remedy:* A median over
  apps. Finding 3 is fixed by a median over apps, and the window's test asserts every step.
- **Review 5, finding 9**. A complete history no longer implies current summaries, so for about a second a sampled audit may draw from too few
  certificates. With 16,384 expected blobs, a turn also skips the request that updates the peer's summaries, and can miss that peer's last second.
  *Remedy:* Fixed: the summaries are updated before the flag is set, and whenever a peer reads their root.
- **Review 5, finding 11**. No test asserts directly that a real validator reports an incomplete history while it lacks certificates. *Remedy:* Added:
  `the_history_is_incomplete_until_enough_peers_are_compared`.
- **Review 6, finding 4** (certain, in the text). After an undetected rollback, `ready` no longer waits for undecided blobs; their denial and their
  repair still do. The fault model ends that validator's time among the f with its full pass, which restores locks but no fragments. The simulation
  counts it until the run ends. *Remedy:* Fixed: for P1, both tables name the end of the repair.
- **Review 6, finding 6** (certain). Only the store's test showed that damage clears `is_restored`. None covered damage during the wait for holders.
  *Remedy:* Added `after_damage_during_the_wait_an_undecided_blob_delays_ready`. It passes, and fails if damage keeps the mark.
- **Review 6, finding 7** (by the code). `ready` no longer waits for the retry of a blob that was given up, even one that the validator promised and
  whose holders have returned. That needs a hidden certificate, and fewer than `k` deliveries 60 s into the comparison. Before, `ready` was set if the
  rest of the repair ended between two attempts; now also during one. *Remedy:* Stated in [repair.md](../docs/repair.md#limits).
- **Review 6, finding 9** (by the code). A failed attempt overwrote a later timestamp with an earlier one, so a blob whose holders have two timestamps
  could count again and again. With 13 simulated validators, such a blob counted for at most 6.6 s in 5 minutes, and one with a single timestamp for
  3.2 s. *Remedy:* Fixed in `b65df58`.
- **Review 6, finding 10** (by the code). Beside `k - 1` holders, a liar's claim is the `k`-th latest. If it raises that claim at every poll, the blob
  counts at every attempt, as before. The test kit's liar always claims the maximum. *Remedy:*
  [Fixed](repair.md#a-liars-claim-kept-an-abandoned-upload-in-the-backlog): a blob counts again only if its claim is later than the time at which it
  was given up.
- **Review 6, finding 11** (certain, in the text). The metric's description said that the backlog counts every missing fragment, and no runbook
  explained failed repairs beside a backlog of 0. *Remedy:* Fixed in the documentation. The API's description still names only certified blobs.
- **Review 7, finding 2** (reproduced). Since `1d6c5b9`, a validator with an undetected rollback is `ready` before it has restored an uncertified blob
  that it promised: by 0.2 s with one blob and 13 simulated validators. It never denied the blob. The fault model counts it among the f, but repair.md
  said that it lacks nothing. *Outcome:* Stated in [repair.md](../docs/repair.md#finding-what-is-missing). A new test covers the repair and the
  denial.
- **Review 7, finding 3** (by the code). A restart no longer makes `ready` wait for a promised blob that was given up. That needs fewer than `k`
  deliveries 60 s after a loss, which the validator's own isolation can cause too. Rescans still repair it. *Outcome:* Stated in the same section.
- **Review 7, finding 4** (by the code). A new upload whose timestamp precedes the time of giving up, by at most the vote window, does not count in
  the backlog. It is still repaired, and this validator promised nothing of it. *Outcome:* Accepted. A new test covers the repair after a new upload.

## Checked by the [reviews](independent-reviews.md)

- **Leases.** A turn is complete only after it has fetched or found each deferred key. Denials depend on the comparison, not on the latch. (Review 4)
- **`is_history_complete`** needs the certificates of as many distinct peers as before, in a comparison that began when the validator could vote, and
  then a commit. Damage or a loss of locks resets it. Denials of blobs and `ready` still need the whole comparison. (Review 5)
- **Expected blobs (S7, S11).** The new filter drops a blob that is kept from the proven timestamp or has expired there, as `find_need` already did
  later, or that is already missing or expected from it. An undecided poll still delays denials and schedules a rescan. (Review 5)
- **The move** to `arrival.rs` changes only visibility and imports. (Review 5)
- **Denials (S7, S11).** Each blob that a counted peer lists is stored, missing, expected, undecided or ruled out before the scan is published. A blob
  becomes expected before it stops being undecided, one lock covers both sets, and the store is read afterwards. A failed poll leaves it undecided.
  (Review 6)
- **Cancellation.** Only a loss cancels `wait_for_holders`, and that loss also withdraws the scan. Stale undecided blobs only delay a denial. The next
  comparison polls them again, with 60 s of its own. (Review 6)
- **`is_restored`.** Every count of damage clears it in the same checkpoint. A crash before that checkpoint leaves the damage to be found again. Each
  loss of locks, a forced recovery included, clears it durably before the mark of that loss goes, and no comparison counts until then. A rebuilt index
  starts without it, and a restored copy is a loss of locks. It is set under the index lock, from the current counts of losses. (Review 6)
- **Certified blobs** are counted from the store's missing list, which the change does not touch. (Review 6)
- **Denials** depend on the expected and undecided blobs, and the sweep runs while any blob is expected. Neither changed. (Review 6)
- **Losses.** Each full comparison forgets what was given up before its result is published, and gives nothing up for 60 s. (Review 6)
- On 7 validator processes with one down and an upload abandoned on two, a restart was `ready` after 2 s and a wipe after 68 s, with a vote window of
  3 s. An availability audit that began 10 s before a quorum was back succeeded. The machine was shared. (Review 6)
- **One ordered stage (`1d4eed2`).** Neither count of losses falls while the process runs, and one task records the first stage of each comparison, in
  order. So the greatest pair is the current one. Each stage was already set only after the earlier ones. One difference is an improvement: a slow
  caller can no longer overwrite `Restored` with an outdated comparison. (Review 7)
- **`ready` after a loss** has the same condition as before. Damage raises its count and clears `is_restored` under one lock. After a loss of locks,
  no comparison counts until the flag is cleared. Each comparison forgets the blobs that were given up. (Review 7)
- **Denials (S7)** do not read `ready`, the backlog or the blobs that were given up. (Review 7)
- **Wipes gated on `ready`.** Within the f, `k` correct holders of a hidden certified blob are reachable during each wipe, whether or not non-signers
  have it. With 3 liars among 13 simulated validators and 6 correct holders, 13 wipes in turn each had the fragment at the first `ready`. (Review 7)

## Parameters of the implementation

Certificates are a set keyed by timestamp and subject hash, summarized by a tree of time buckets. A leaf
spans 1,024 ms, and a parent has 32 children. The validator descends only where the hashes differ, and
fetches the certificates that it lacks, so the cost follows the difference and not the history. A
certificate without a fragment puts its blob in the store's missing list, which survives a restart.

| Comparison | When | With whom |
|---|---|---|
| Full | After every start, a loss of locks, or damage found by a read or the scrubber | `2f` peers, or `2f + 1` after a loss of locks. 6 at a time, and one more every 50 ms while verification has capacity |
| Periodic | Every second otherwise. It leaves out the last 3 s of writes | One peer, in random order |

Concurrent turns lease the keys that they are downloading, so that each certificate is verified once. A lease
covers single keys, ends after 1 s without an answer, and delays another turn by at most 3 s at a time.

After a loss of locks, damage or the first start, a full comparison has a second round. It counts a peer only once that peer
has [resolved](../docs/repair.md#completion) every vote from before the round, since a hidden certificate may hold a vote that this validator forgot.

### Restoring a fragment

[rebuild.md](rebuild.md) has since changed the choice of repairers, the batches and the yielding that the rest of this page describes.

Rebuilding one fragment takes `k`, so a validator that did it alone would download `k` times what it
lost. Instead:

1. The validator takes missing blobs that are at least 2 s old, those with the fewest signers first.
2. It sends `RepairBlobs` to the blob's repairer: the holder of fragment 0, or else the next of up to 16 validators
   drawn from the blob id. Validators that lack the same blob thus ask the same repairer, and the blobs of a batch
   have their systematic fragments on the same `k` validators.
3. The repairer sends `GetNeeds` to every validator that asked for or accepted fragments in the last 30 s, reads
   `k` fragments, decodes once, and sends `StoreFragments` to each that needs the blob.
4. The receiver verifies its fragment against the blob id, and syncs it.

While four or more peers are recovering too, a validator that is still importing certificates keeps only one batch in flight.
A decoded blob serves only the validators that already have its certificate.

| Fault | Response |
|---|---|
| A batch takes 5 times the median over all repairers, and at least 1 s | It leaves the window, and its blobs go to other repairers |
| A repairer fails or stalls | It is suspended for 2 to 60 s, and gets nothing while a batch of its is stalled |
| A repairer has 64 blobs queued | Further ones go to their next candidate |
| A blob fails | It backs off from 250 ms to 30 s and gets another repairer. Every fourth attempt is the validator's own, which no lying repairer can make fail |
| A recipient answers slowly or never | Only its own requests wait. It gets no offers while 8 are unfinished |
| A peer requests blobs that it does not need | A repairer refuses blobs that it is no candidate for, and skips those that it does not know or delivered in the last 4 s. The rest counts against the peer's [allowance](../docs/repair.md#limits) |

### Yielding to writes

| Who | Signal | Response |
|---|---|---|
| Requester | Most batches come back late | Keeps fewer in flight |
| Repairer, completer | Signing and syncing a vote takes over 6 ms beyond `commit_interval` | Pauses 50 times the excess before each batch, at most 1 s |
| Holder | The same | Delays repairers' reads by a quarter of that pause, so they ask others |
| Repairer | It has lost its locks, or lacks more than 256 certified blobs itself | Declines peers |
| Every validator | The median app's submitted certificates are over 400 ms old on average | Adds 16 times the excess, at most 30 s, to the times after which a fragment, a certificate or a vote is overdue, and compares less often |

### Limits

| Limit | Value |
|---|---|
| One peer's turn in a comparison | Starts no further request sequence after 5 s |
| Blobs in a batch | 8, and about 5 MiB |
| Fragment lists that a holder reads for repairers at a time | 4 for one peer and 8 for all, which leaves half of the read threads to clients |
| Batches | 2 from one requester to one repairer; a repairer decodes 2 at a time |
| Decoding rate of a repairer | `repair_bytes_per_second`, see [operations.md](../docs/operations.md) |
| Decoding for one requester, each hour | 4 times its share of the stored history, and at least 64 MiB |
| Proofs of invalid encodings from one peer | One at a time, 256 KiB a second, and at least one a minute. 60 s for each list of fragments |
| Proofs that a repairer holds | It proposes one at a time. It queues at most 16, or 64 MiB, for certified and again for uncertified blobs |

## The full comparison in release 0.3.0

The [manual](../docs/repair.md#finding-what-is-missing) and the status call these rounds *phases*, since a round orders an app's writers.

It compares with one peer every second. After a start or damage it makes a *full comparison*, with `2f` peers (`2f + 1` after a loss of locks).
That has a second round, which counts a peer only once the peer has [resolved](../docs/repair.md#completion) its
earlier votes: a hidden certificate may hold a vote that this validator forgot. It need not wait for uploads that began after a loss of locks.
After a restart, a third round begins one vote window later, with the peers that the second has counted. While apps write, it asks a peer every 200 ms, or up to 700 ms if votes are slow.
Under load, `ready` thus follows a restart of one of 100 validators after about 55 s, and later on a saturated machine.
Until then its status, and its log every 15 s, name the round, the peers that have not answered, and those with unresolved votes.

A comparison covers every unexpired certificate, with future timestamps too. Comparison, repair and `ready` judge expiry by the
[agreed time](../docs/storage.md#retention), not by the validator's own clock. If that time is set back, or the retention grows, the validator makes a full comparison again.
After a change of the retention, a blob can be missing past its certificate's promise. Its repair ends once k holders are ruled out, and it delays `ready` by 60 s if they neither are nor deliver.

| The validator | From when |
|---|---|
| Reports a complete history of certificates | The first round has ended |
| Denies a blob, instead of answering `CatchingUp` (S7) | The second round has ended, and the blob is [undecided](../docs/repair.md#completion) neither here nor, since that round, at a peer. Until a further round one vote window after the start, `2f` peers must lack the blob too. With a retention, its clock must not be far behind the agreed time |
| Reports `ready` | That further round has ended (at the first start after `--init`, the second), and it lacks no fragment of an unexpired blob that was certified by then, or of an unresolved vote of its own |

The store records each loss until the validator is `ready` and those peers have resolved their undecided blobs, so a restart in between does not skip the second round. An undetected rollback has none.
Writes that a `ready` validator misses show only in `repair_backlog`.

A validator adopts its peers' intents after a loss of locks, and only confirmed ones after a restart. It removes a prepared intent
without its fragment once n - `fast_quorum` + f + 1 peers lack the intent.

Two further limits:

- A validator with more than 131,072 undecided blobs does not count toward a peer's second round.
- A repairer has 10 s to read a blob for a peer. A validator that repairs itself doubles that after each timeout, up to 320 s, so 64 MiB needs a downlink of at least 1.7 Mbit/s.
