# Signatures: scheme, batching and aggregation

## The problem

Each of 100 validators signs 300 votes and checks 300 certificates a second, and up to 3,000 with headroom.
One BLS check takes about 1.1 ms, so checking each certificate on arrival would take a third of a core on
every validator: 33 cores for the network, more than the machine that has to run it.

All figures come from `experiments/signatures`, on one core of a 32-core AMD EPYC virtual machine that was
shared with builds and tests (load average 8 to 58). The same code varied by up to 2x between runs. Unless a
range is given, figures are the best median of three runs; docs/protocol.md has the worse runs.

## BLS aggregates or Ed25519 lists

| | BLS, minimal signature | Ed25519 list (aws-lc-rs) |
|---|---|---|
| Sign | 175 us (66 to hash, 109 to multiply) | 9 us |
| Check one 67-signer certificate | 1,084 us | 2,568 us |
| The same in a batch of 64, all 100 signed | 112 us | no batch API |
| Validator CPU for one block | 287 us | 2,577 us |
| State certificate | 210 bytes | 4,450 bytes |

A list would add 29% to each 15.4 KB fragment on the wire and on disk. BLS wins on everything except signing,
and finding invalid votes (below). Batched Ed25519 verification was not measured.

## What each change gains by itself

Method: a temporary copy of the library had a switch for each change. The benchmark cycled through the
switches in one process, so that all saw the same noise, and kept the minimum of at least 9 rounds. Each
row removes one change from the final code. Times are for one certificate unless they are in ms.

| Change | Case | Without | With |
|---|---|---|---|
| Batching | 64, against a batch of one | 892 us | 112 us |
| Equal bitmaps share a Miller loop | 64, all signed | 374 us | 112 us |
| Multi-scalar multiplication, not one multiplication each | 64, all signed | 224 us | 112 us |
| Message hash kept from the vote | 64, all signed | 185 us | 112 us |
| The first weight is 1 | batch of 1 | 1,030 us | 892 us |
| | batch of 64 | 111 us | 112 us |
| Precomputed lines for the generator and the total key | batch of 1, all signed | 945 us | 892 us |
| | batch of 64 | 113 us | 112 us |
| Subtracting non-signers from the total key | 4, one lacks one signer | 454 us | 393 us |
| Regrouping by non-signer | 64, each lacks 16 of the same 33 | 362 us | 259 us |
| | 256, the same | 347 us | 169 us |
| | 256, each lacks 33 of 100 | 400 us | 251 us |
| Choosing the plan, not always regrouping | 4, each lacks 33 of 100 | 1,107 us | 564 us |
| | 64, the same | 509 us | 407 us |
| The right half of a bisection is a quotient | 64 certificates, all invalid | 2,329 us | about 1,200 us |
| | 33 invalid votes | 101 ms | 59 ms |
| Known suspects are left out | 33 invalid votes | 59 ms | 1.3 ms |
| Threads for the proofs of possession | load 100 validators, machine busy | 133 ms | 26 ms |

The `portable` build of blst does select ADX at run time: the benchmark reads blst's capability flag, and
clearing it slows signing from 172 us to 203 us. Comparing separate `portable` and `force-adx` binaries told
nothing, because the noise between processes was larger than the difference.

## Where the remaining time goes

A certificate in a batch of 64 costs 15 us to decompress, 48 us for the subgroup check, 2 x 16 us for the
two multi-scalar multiplications and 13 us of the shared pairing. That adds up to 108 us, which is the
figure that we started from: the hope of getting well under it at that size was wrong. Only larger batches
are cheaper (94 us at 256). Signing is one hash and one constant-time multiplication, and did not improve.

The subgroup check is the largest part, and at first we kept it (the second round, below, batches it):

- One check of the weighted sum is unsound. The cofactor is divisible by 3, so a bad point would pass one
  time in three.
- Repeating that check with weights in {-1, 0, 1} needs 81 rounds for 128 bits. By calculation, not
  measured, that loses at 64 certificates and saves about 12 us at 256.
- Accepting signatures up to a cofactor component would remove the check. It would also make certificates
  malleable and make standard BLS libraries refuse some that validators serve.

## What did not work

- **Precomputed lines for the generator alone.** We expected every check to gain. blst shares squarings only
  between loops without precomputed lines: two combined loops take 486 us, one precomputed and one plain
  loop 525 us, two precomputed loops 440 us. So lines are used only when all validators signed. A loop that
  had both savings would have to be written here, on blst's field operations, and we chose not to own that.
- **Window tables in place of Pippenger.** 20.5 against 15.6 us a point at 64, and 16.9 against 11.5 at 256.
  At 16 points and below they are equal, because blst switches to tables itself.

## Bitmaps matter more than expected

Each distinct bitmap costs a Miller loop (about 200 us) and loses its share of the multi-scalar
multiplication. If one certificate in four lacks one random signer, a batch of 64 costs 181 us a certificate
instead of 112. An app should therefore wait for late votes before it submits its certificate.

Byzantine validators can make every bitmap differ, but only among their own 33 bits. Regrouping by
non-signer then needs at most 34 loops for keys, whatever the batch size. An app can choose any 67 signers;
the worst case is then one loop a certificate, about 400 us, until the batch exceeds 101.

## Second round: batches whose bitmaps differ

Replay and repair paid about 720 us a certificate, since a history that was posted as a backlog has a
different bitmap on nearly every certificate, and their batches were small. Three changes:

1. **Cached lines for each validator's key, with shared squarings.** This reverses the decision above. With
   100 fixed keys the gain is about a third of 100 loops, not a tenth of two. The loop is 15 lines that call
   blst's squaring and sparse multiplication in blst's own order. It depends on the layout of blst's lines,
   so the version is pinned and a test compares it with blst's loop. Lines take 19 KiB a key, on first use.
   The plan is now chosen by cost: 3 for a cached key, 5 for a sum of keys.
2. **Weights split by the endomorphism.** Each distinct bitmap needs a scalar multiplication of its own, and
   two 64-bit halves take half the doublings.
3. **One subgroup check for the batch**, by 81 ternary sums. It costs about 4 ms plus 15 us a point against
   48 us a point, so it starts at 144 certificates. That threshold is calculated; the times at 128 and 160
   show no step.

Old and new ran alternately three times on a machine with a load average of 20 to 100. Medians varied by up to
7x, so these are the minimum times, in us a certificate with a cached hash (add about 57 us without).

| Batch | 1 | 4 | 16 | 64 | 128 | 256 | 512 | 2,048 |
|---|---|---|---|---|---|---|---|---|
| All signed, before | 776 | 286 | 141 | 94 | | 79 | | 71 |
| after | 664 | 258 | 149 | 89 | | 66 | | 47 |
| Lacks 16 of the same 33, before | | 467 | 371 | 242 | 191 | 161 | 146 | 139 |
| after | | 440 | 353 | 193 | 158 | 129 | 109 | 93 |
| Lacks 33 of 100, before | | 614 | 485 | 452 | 380 | 276 | 223 | 163 |
| after | | 450 | 366 | 310 | 218 | 164 | 131 | 103 |

The changes were not switched off one at a time. Two cells isolate one: a batch of 1 has no weight, so its
112 us are the shared squarings, and 2,048 equal bitmaps have one loop, so their 24 us are nearly all the
subgroup check. The "before" of the last scenario comes from slower moments than its "after": at 4 and 16,
where the last two scenarios do the same work, the second one's gain of 5% is the credible figure.

Below about 60 unrelated bitmaps, each still needs its own Miller loop, so the caller's batch size decides.
Not built: tables of subset sums for the additions (about 5 us by calculation), and hashing without clearing
the cofactor, which blst does not expose.

## Invalid votes

With 33 invalid votes among the first 67, bisection takes about 60 pairing checks and 56 to 88 ms. Votes
that are wrong in unrelated ways need at least one pairing each, so we expect no other search to gain a factor of two.
The remedy is memory: the caller names earlier liars as suspects, and the next write costs 1.2 ms. A suspect
is still used when the others are no quorum, so suspicion never blocks a write.

The search's latency can be cut, though: the halves of a failed set are independent, so from 8 votes on each gets a thread (`ceae917`). Against its parent,
alternately, three runs on an idle 32-core machine, with `FAULT=invalid-votes FAULT_DELAY=2 scripts/bench-local` and the data in memory:

| ms | Serial | Parallel |
|---|---|---|
| The search alone, 1 core | 53, 53, 53 | 55, 62, 55 |
| 2 cores | 53, 57, 54 | 33, 34, 33 |
| 4 cores | 54, 53, 53 | 24, 28, 28 |
| 8 cores | 53, 53, 53 | 19, 19, 26 |
| Write p99, 30 apps for 8 s | 74, 70, 70 | 41, 45, 103 |
| 120 apps for 8 s | 136, 131, 134 | 85, 82, 1,989 |
| 300 apps for 15 s | 1,337, 1,756, 1,191 | 1,212, 1,255, 11,641 |

The host withheld 744 CPU seconds from the third parallel run, and at most 14 from the others. The warm-ups gave 76 against 45 ms, and 132 against 80.
A second series, of `171dacc`, gave 67, 133 and 86 ms against 43, 44 and 72 for 30 apps, and 136, 1,176 and 127 against 82, 80 and 321 for 120. The host
withheld 77 to 286 CPU seconds from its second and third runs.
With 300 apps there are no idle cores, and so no gain. A shared pool was not used: its threads would keep the priority of whichever job started it, and late
votes are checked at a low one. Validators still bisect on one thread. By calculation, power sums in the target group would save a quarter of the pairings; we did not build that.

Votes are summed without weights, so two invalid votes can cancel. That is harmless only if the accepted group
stays whole, which is why the aggregator keeps one running sum. Points outside the subgroup pass the pairing,
so bisection cannot find them: the sum is checked first, and each vote only after a failure.

## Checks of the tests

Six deliberate faults each failed at least one test: all weights 1; no subgroup check on the vote sum, on
single votes, or on compressed signatures; trusting a cached hash of another message; and dropping the
non-signer correction. A separate script that followed docs/protocol.md with `py_ecc` and `blake3` reproduced
the network id, accepted the six valid entries of `certificates` in the golden vectors, and refused the three
with a changed timestamp.

## Findings of the [reviews](independent-reviews.md)

- **Review 7, finding 7** (by the code). Validators use the parallel bisection too, for the votes on their own proofs. A comment said otherwise. It
  happens at most once a round, since later votes are checked singly. *Outcome:* Comment fixed.

## Checked by the [reviews](independent-reviews.md)

- **blst.** Keys and certificate signatures are checked for infinity and the subgroup. Votes are checked as a sum, and singly after a failure. Pairs
  with infinity stay out of the Miller loop. Batch weights are 128 bits from a fresh seed. Possession is proved in its own domain. (Review 1)
- **blst 0.3.17.** `sig_validate(_, true)` and `key_validate` refuse infinity and points outside the subgroup. `deserialize` does not, and refuses a
  compressed encoding of 96 bytes. The aggregator checks the subgroup of each sum that it accepts. (Review 2)
- **Pairings.** The unsquared line indexes match the bits of the curve's parameter, and infinity is skipped. Split weights meet only points of the
  subgroup: signatures are checked first, and votes are not weighted. A hint counts only if its point compresses to the signature's bytes. (Review 4)
- **Bisection (`ceae917`).** The threads compute a pure function, take no lock, and are joined in the order of their indexes, so a seed still replays.
  The aggregator's lock is held as before. A search has at most a quarter as many threads as votes, a failed spawn runs inline, and a panic reaches
  the caller. (Review 7)

## The batch check as implemented

This section describes the implementation; a batch gives each certificate the same result as a single check.

A validator makes steps 1 to 4 for each certificate, multiplies each signature and hashed message by a fresh,
secret 128-bit weight, and checks the sums. Certificates with equal bitmaps share one Miller loop, which is
why apps submit the fullest certificate. When many bitmaps differ, the batch is regrouped to need at most
one loop for each distinct non-signer, plus one. A failed batch is bisected.

A weight is `a + b * lambda` for two 64-bit halves, where `lambda` is the eigenvalue of the curve's endomorphism.
All 2^128 values differ modulo the group order. From 96 certificates up, step 4 checks 84 sums of the signatures, whose coefficients are the
balanced ternary digits of the weights, and each signature only if a sum fails. A point outside the subgroup passes with at most one weight, so with
probability 2^-128. The same sums give the weighted sum.

A submitted certificate waits up to 750 ms for a batch. One starts earlier, at most every 40 ms, if a reader or a lagging
proposal needs it, or an app has 32 waiting.

An app sums its unchecked votes and verifies once. On failure it bisects, on several threads, and marks the validators whose
votes were invalid as suspects, whose later votes it uses only when it has no quorum without them.
