# Reads: whom to ask, when to hedge, and what a replay costs

## Problem

A read needs 34 of 100 fragments. Asking all validators triples the traffic. Asking exactly 34 lets
one silent validator stall the read, and with 33 faulty ones nearly every read meets one. Repair and
replay need the same logic for many blobs at once, without knowing their sizes in advance.

## Design

One routine, `fetch_fragments`, serves all three. The alternatives below were rejected by argument
and not built, unless a number is given.

| Decision | Why |
|---|---|
| Ask `k`, systematic first; add one spare request for every second miss | With one replacement for each miss, a run of 33 adjacent silent validators can cost 33 hedge delays in a row |
| Parity validators in random order | Fragment indexes rotate by a constant, so in index order a faulty range stays adjacent |
| Hedge delay: the larger of 2x the latency of the validator at the two-thirds rank and 3x this fetch's median, within 15 ms to 2 s | A mean or a high percentile is under the control of the slow third. History alone is wrong for a 64 MiB blob after small ones, and for a reader that is short of CPU |
| While more than `f` validators are awaited, only silence is late. A full link prolongs the delay above | One of them is honest, so the reader's own link is slow. See [narrow links](narrow-links.md) |
| A failure suspends a validator for 250 ms, doubling up to 16 s; then one request probes it | A latency score alone never retries a validator that returns, and never notices a fast liar |
| Separate rankings for fragments and certificates | Otherwise serving certificates restores a validator that withholds fragments |
| A page of apps ends after 512 verified apps; a page of keys after 512 that `f + 1` report | If it ended where the shortest answer ends, a liar's full pages of tiny ids would make the listing endless |
| A replay that follows an app [subscribes](streams.md), and asks a quorum only every 10 s | Proving absence takes 100 requests. For 300 apps every 200 ms it would be 150,000 a second |

`get_head` cannot tell a certificate that only its writer holds from a proposal that will never be
certified: both are a lock. Answering `Pending` would make the head of an app that split its votes
unreadable for ever. Answering at once would often miss a write that has returned. It waits up to
2 s for the certificate and then returns the head below the lock; `get_state` stays `Pending`.

## What failed

- **A liar could raise the hedge delay without bound.** A follow-up to a short prefix keeps its
  original send time, so that it becomes late. But each follow-up also gave a latency sample, so a
  validator that answered one blob at a time pushed up the median faster than time passed. The
  scripted test with 200 blobs found it. Follow-ups now give no sample.
- **Waiting for a pending head before the replay.** With two of eight apps left with a lock by a
  killed writer, replaying sequence 0 of all apps took 1.92 s. The wait now comes last, and not at
  all with `--to`: 0.13 s.
- **`syncfs` for export checkpoints.** It also waits for every other writer on the disk. Beside
  running validators, no checkpoint had finished after 2.5 s. The export then synced its own files, 64
  at a time, until [format version 2](audit-export.md).
- **Sampling by bucket summaries alone** found none of three blobs just posted, since summaries trail
  the keys. A short history is now listed directly.
- **Wrong guess: allocator page faults.** Raising glibc's trim and mmap thresholds cut the faults of a
  743-block replay only from 65,000-71,500 to 55,000-55,600. CPU time was 1.90-2.31 s before and
  2.32-2.59 s after, in three alternating runs, so nothing was changed.

## Replay speed

100 validator processes and the auditor on one 32-core virtual machine, 8 apps, 2,560 blocks of
512 KiB. **The machine was shared and oversubscribed, with a load average of 150 to 165**, so the
pinned cores were not the auditor's alone and validators answered late. Times include listing the
apps and opening 100 TLS connections.

    taskset -c CORES certda audit replay --all --to 319

| Cores | Validators | MB/s, each run | CPU seconds | Peak memory |
|---|---|---|---|---|
| 1 | all up | 264, 310, 291 | 4.39, 4.09, 4.34 | 119 MiB |
| 1 | 33 paused | 283, 283 | 4.44, 4.45 | 120 MiB |
| 4 | all up | 411, 458, 451 | 5.55, 6.01, 5.60 | 228 MiB |

That is 306 to 328 MB for each CPU second on one core. The four-core runs used only 1.7 to 2.0
cores, so they do not show whether the replay scales; that needs an idle machine.

A profile of an earlier 743-block replay on the same loaded machine, in microseconds a block and
without the main thread's start-up: kernel 835, certificates 719, BLAKE3 354, copies 349, other
Rust code 259, allocator 120, Reed-Solomon 99, TLS 82.

## Second round: what limited the replay

On an idle machine it reached 226 MB/s on one core and 613 on four, and no more on eight. We suspected a
serial stage in the auditor, or a validator's read limits. **It was neither: validators read with `O_DIRECT`,
and all 100 shared one virtual disk.** A block takes 34 reads, so 613 MB/s are 40,000 reads a second. With
the validators' directories on tmpfs, which stands in for a disk each, the same machine passes 1,600 MB/s.

The disk also exposed a fault. Each certificate is a read of its own, a range outlasted the hedge delay, and
all validators then repeated it. For 3,200 blocks, which need 115,000 reads, the device counted 492,000,
413,000 and 160,000 before the fix, and 121,000, 123,000 and 116,000 after it.

The roofline for a block of 512 KiB, in us on one core with AVX-512, and a profile of the final code on the
busy machine, with ranges of 100 certificates:

| | Floor | Profile |
|---|---|---|
| BLAKE3 of 100 fragments, 34 paths and the tree (S1) | 330 | 377 |
| Certificate, in a batch of 512 | 190 | 259 |
| Reed-Solomon encoding (S1) | 124 | 145 |
| AES-GCM | 40 | 74 |
| Copies and comparisons outside the kernel | 25, one copy | 406 |
| Kernel: receiving, three requests over loopback, wake-ups, page faults | 25, one copy | 394 |
| Allocator, other code, start-up | | about 330 |
| Total | 730, or 715 MB/s | 1,980 |

In the quietest runs a block took 1,140 us. What changed:

- Ranges of 512 certificates, read one step ahead of the blobs, and one concurrent range for every three cores.
- Fragment data is a slice of the response, and the response's buffer is allocated once.
- A block goes to the consumer as soon as it is decoded. Before, a batch held 32 decoded blocks, more than the
  codec's pool of buffers.

They were timed only together: on one core, alternately, 336, 348 and 317 MB/s before, and 439, 426 and 399
after, both with the faster batch check. Kernel time halved, from 2.5 to 1.2 s for 6,600 blocks.

| Tried, one core, three alternating runs | MB/s |
|---|---|
| Nothing | 407, 425, 429 |
| Comparing the data fragments with the blob while both are in the cache | 411, 398, 411 |
| ... and batches of 32 MiB, for half the requests and twice the memory | 425, 445, 420 |
| ... and no trimming in glibc's allocator, instead | 380, 427, 421 |

None was kept. Merging the certificate batches of several apps was rejected by argument: it helps only chains
of under 200 states, and would put single reads behind a batch.

### Results

`taskset -c CORES certda audit replay ...`, in MB/s, start-up included. 100 validators on tmpfs, pinned to the
other 24 cores; blocks of 512 KiB, posted as a backlog. **Builds and tests shared the machine throughout.**

| History | 1 core | 2 | 4 | 8 |
|---|---|---|---|---|
| 33 apps of 200 blocks, `--all --to 199` | 447, 478, 356 | 606, 776, 776 | 987, 1,032, 1,153 | 1,176, 1,641, 1,744 |
| One app of 4,000 blocks, `--app-id` | 401, 470, 417 | 609, 705, 742 | 771, 944, 981 | 1,313, 1,532, 1,538 |
| Both, 10,402 blocks, `--all` | 378, 427, 376 | 656, 696, 714 | 910, 1,079, 1,064 | 1,616, 1,625, 1,913 |
| The same, in an earlier and busier period | 320, 370, 386 | 380, 608, 500 | 287, 804, 904 | 362, 1,054, 1,204 |
| On the one disk, 3,200 blocks, all cores busy with other work | 202, 334, 268 | 379, 467, 446 | 428, 493, 447 | 408, 502, 417 |
| On the one disk, 4,800 blocks, cores mostly idle, disk shared | 375, 290, 393 | 305, 483, 580 | 278, 295, 569 | 523, 504, 555 |

While other work saturated the machine, eight cores gave 188 to 981 MB/s on tmpfs, and the old code 186 to 955.
Eight cores give four times one core, not eight. They are about 6.4 busy, and a block's CPU time rises from 1.2
to 2.0 ms. `verify-export`, which has no network, also takes 10 to 35% more CPU time on eight cores, so shared
caches explain a part. We did not isolate the rest.

### The other commands

3,300 blocks on eight cores, alternately; the export goes to the disk.

| | Before | After | Change |
|---|---|---|---|
| `audit replay --output-dir` | 311, 445, 393 MB/s | 690, 607, 532 MB/s | Up to 128 files are written and synced at a time. Kernel time rose from 6-7 s to 11-17 s |
| `audit verify-export` | 0.90, 1.13, 0.87 s | 0.51, 0.56, 0.47 s | Certificates in batches of 512, apps in parallel |

`certda get` takes 0.07 to 0.09 s for 1,000 bytes, mostly for the network file's proofs of possession and the
seeding of the random number generator. 64 MiB take 0.36 to 0.56 s, and in a profile 59% of the CPU time was the
kernel zeroing fresh pages. Neither was changed.

## Headroom that is not taken

- Each header is hash-linked to the next, so one signature check would authenticate a whole range.
  Every certificate is checked because exports contain them, and because expiry relies on their
  timestamps, which no link covers.
- A fragment is read from memory three times after its arrival: to hash, to copy and to compare it. One job
  that did all three for a blob would find it in the cache, but would learn of a corrupt fragment later.
- A validator makes one disk read for each fragment and certificate, with no cache.

## Single reads, against `70f9705`

`cargo bench -p certda --bench gateway`, alternately, three runs each, SDK p50 in ms. Reads of 64 MiB fell from 265, 245 and 264 to 177, 210 and 178.
**Reads of 512 KiB rose** from 8.9, 7.1 and 8.3 to 9.9, 10.0 and 10.2, and those of 1 KiB by about 2 ms too. We did not look for the cause.

## Findings of the [reviews](independent-reviews.md)

- **Review of the auditor, finding 1**. A state below the head read as `NotFound` when the first q answers had no expired certificate at or after it.
  The head proves that the state exists (S3), so this answer was always wrong. *Fix:* The reader hears all validators, and answers `Expired` or
  `Unavailable`. *Test:* `sequence_below_the_head_is_never_not_found`, `state_is_expired_if_only_the_slowest_validator_can_show_it`. Two existing
  tests expected `NotFound` below the head. They now require `Unavailable`, with the same set-up. The price: if every validator that saw a range
  expire has been replaced, a read of that range takes the whole timeout, and stays `Unavailable`. S7 allows nothing else, since no timestamp is left.
- **Review of the auditor, finding 4**. A range of certificates takes one disk read each, which outlasted the hedge delay. The request then went to 16
  and to all validators. With busy disks a replay failed with 97 validators silent and 3 overloaded. *Fix:* The delay grows by 1 ms a certificate, and
  silence adds two validators at a time. *Test:* `slow_range_of_certificates_is_requested_from_few_validators`.
- **Review of the auditor, finding 5**. With `--all --to N`, an app that was shorter than N when listed was replayed to its later head, past N. With
  `--from` above an app's head, the app was skipped with its equivocation. *Fix:* The replay itself cuts the range (`stop_at_head`). *Test:*
  `replay_that_stops_at_the_head_...`, `replay_saves_proofs_of_a_dishonest_app_and_goes_on`.
- **Review of the auditor, finding 7**. A forged range of certificates was bisected, up to one pairing each, though one forgery discards it. *Fix:*
  One check for the range. *Test:* `replay_returns_every_block_in_order_beside_any_fault` covers the result, not the cost.
- **Review of the auditor, finding 8**. A broken link ended the replay without the valid blocks of the same range. *Fix:* They are delivered first.
  *Test:* `replay_stops_at_a_header_that_does_not_link`.
- **Review of the auditor** (required by S7). `get_blob` by id of an expired blob took the whole 30 s while 33 validators caught up. Validators drop a
  segment at different times, so some of the other 67 can still hold a fragment: fewer than k, but enough to prevent q denials. Fewer denials prove
  nothing, because a certified blob may have only k honest holders, and an id has no timestamp. Giving up early would fail reads that repair is about
  to complete. The behavior stays, and docs/sdk.md points to the calls that have a certificate.
- **Review of the auditor** (open). Timestamps of consecutive states can be out of order by the vote window, so a replay's expired range can contain a
  state with up to 35 s of retention left. A read of that state no longer reports `Expired`: within that margin it also needs q answers that lack the
  state. The margin alone was no fix, since under a short retention a validator's latest expired state never gets that old.
- **Review 2, finding 8** (from reading). A state below the head reads as `NotFound`, not `Expired`, if none of the first q answers has an expired
  certificate at or after it. `last_expired` is not repaired, so this needs q recently replaced or lying validators. Fixed: see finding 1 of the
  review of the auditor, above.
- **Review 5, finding 3** (reproduced). Since `f0acda3`, the expiry of an active app's state needed q complete histories. Beside f silent validators
  and one that had restarted, the read was `Unavailable`, which the promise check counts as a violation. *Remedy:* Fixed in `e702027`: any q answers
  suffice. They include a correct signer of the successor, which has stored the state (S3).
- **Review 5, finding 8**. `wait_for_complete_inventories` does not repeat a request after an incomplete answer, nor `read_states` after one that is
  not current. Beside a silent validator they wait out the straggler timeout. *Remedy:* Fixed in `60a7dde`, with one answer for each validator in
  `Absence`.

## Checked by the [reviews](independent-reviews.md)

- **Reads (S1, S7).** Denials need a finished comparison, sampled before and after the lookup. `Expired` needs a verified certificate. (Review 1)
- Every block passes `reconstruct_blob` (S1), in a batch or in the single read that replaces a failed one. `verify-export` encodes each block again.
  (Review of the auditor)
- Certificates are accepted only for consecutive sequences from the requested one, and every link is checked. A short answer costs its sender its
  rank. The end of a replay rests on q current answers. (Review of the auditor)
- Invented apps, keys and counts cannot prolong a listing. (Review of the auditor)
- **Kept fragments (S1, S7).** Their holders leave the candidates, so no index counts twice. Denials are not kept. The fragments are dropped once
  their holders could complete a quorum of denials. The result is still decoded and encoded again. (Review 5)
- **No validator counts twice (S7).** A poll has at most one request outstanding for each validator. It repeats one only after an error, which no
  caller sees, or when `read_app` has not counted the answer. That holds for all seven callers. (Review 5)
- **No validator counts twice (S7).** `read_states` repeats only a request whose answer was not current, and keeps one answer for each validator. The
  audit repeats only one that it did not count. (Review 6)

## Retries of a read, and expired blob ids

While a read of a head or a state waits for a silent validator, it asks those that failed again, at most 500 ms apart.
It also asks again those that are catching up, as does a writer's read of its head. A replay's request for more than 16 states does neither.

A blob id carries no timestamp, so `get_blob` of an expired blob needs a quorum's denials like any unknown id.
While a third of the validators catch up and one other has yet to drop its fragment, there is no such quorum,
and the call is `Unavailable` after the whole timeout. `get_certified_blob` and `get_block` return `Expired` without such denials.
