# A validator's CPU for a block

## Problem

With one signature check for a block, a validator still took 660 us at nominal load on an idle EPYC without AVX-512 IFMA. With 100 validators, that
nearly saturates 32 cores.

Figures here are in us for a block on one validator, from a shared Intel Xeon (model 207) with a load average of 40 to 300. They come from
`scripts/bench-local` with 7 validators on 8 cores, 300 apps, 45 KiB blocks, a commit interval of 32 ms and the data in memory, for 10 to 12 s. That gives each
validator its nominal load. "Without IFMA" is `CERTDA_DISABLE_IFMA=1`. The same binary varied by 25% from minute to minute, so pairs ran at the same
time on separate cores where that is stated. **Nothing was measured on an EPYC.**

**Wrong guess:** that futures, copies, locks and wake-ups were the largest causes. Without IFMA, signatures were 391 of 630 us. No single cause among
the rest, outside the kernel, exceeded 5 us.

## What each change gains

| Change | One operation, minimum | Block, before | Block, after |
|---|---|---|---|
| AVX2 lanes | Vote 177 to 124; subgroup check 54 to 36 | 642, 747, 798, 735 | 570, 703, 651, 654 |
| The 81 sums of a subgroup check share vectors | Not timed; 7 by calculation | | |
| Key tables, with IFMA, simultaneous pairs | Ed25519 44 to 26 | 468, 484 | 462, 461 |
| All three, without IFMA, simultaneous pairs | | 810, 786, 769 | 710, 676, 671 |

The last row's later build also had some unrelated commits. In the profiles of the third row, Ed25519 fell from 73 and 78 us to 42 and 44, and unclassified
code, which includes the prefetches, rose by 5.

### AVX2 lanes

An element has fourteen limbs of 29 bits, and a vector holds four elements. A product takes 38 ns an element against blst's 42, so most of the gain
is elsewhere: additions need no reduction, and two products share one. Fewer than three inputs go to blst. The curve code in `vector/` is compiled once
for each field, which left the IFMA arithmetic as it was reviewed, apart from two extracted mask functions.

- Plain intrinsics took 45 ns, so a product is two lines of assembly.
- Thirteen limbs of 30 bits overflow a column. Square roots are only 10% faster, so decompression stays in blst, as do weighted sums and pairings.
- 2,124,840 signatures under 250,000 keys equal blst's.
- With the key marked as undefined, Valgrind's memcheck reports no branch or address in the lanes for 1, 3, 4 and 10 messages, and does report a
  deliberate branch. Its two reports are in blst: the check that the key is below the group order, and the self-check of the inversion.
- The test of the stack ignored words below 2^47, and so every limb. It now fails if only 32 KiB are zeroed.
- **The timing test failed on its control, and must be repeated on an idle machine.** For 8 messages Welch's t was 1.8, but the deliberate leak gave only 2.0,
  so the noise would have hidden a leak. One message, which blst signs, gave 2.4 and 7.8.
- **This backend has had no independent review**, unlike the [IFMA one](lanes-review.md).

### Key tables

These tables have since [moved into the lanes](bls-lanes.md#ed25519-in-the-lanes).

An app's table has 128 multiples of its key, so a check takes 96 additions and 12 doublings. It computes the same cofactorless equation as aws-lc, and
tests compare the two on components of small order, unreduced scalars and second encodings. Tables are never evicted: apps after the first 2,048 use aws-lc.

## What failed

| Attempt | Result |
|---|---|
| Key tables with the selected points copied first, in place of prefetches | Ed25519 fell by 31 us and copies rose by 10 to 23. Totals: 469 against 468, and 651 against 650 |
| Four multiples of a key in dalek's precomputed multiscalar multiplication | 51 us against 45. Short scalars do not make it faster |
| mimalloc, preloaded | Allocation and copies were 1.20 times the Ed25519 check, against 1.23. Both runs were overloaded, so this is weak evidence |

## The remaining profile

One run each, at different times: compare within a column.

| | Without IFMA, before | Without IFMA | With IFMA |
|---|---|---|---|
| Vote | 297 | 212 | 63 |
| Certificate | 116 | 103 | 34 |
| Ed25519 | 83 | 47 | 44 |
| Allocator, copies, page faults | 80 | 96 | 89 |
| Sessions, admission, voting, other user code | 84 | 91 | 84 |
| Kernel TCP | 37 | 37 | 36 |
| tokio, wake-ups | 35 | 33 | 32 |
| Disk | 27 | 28 | 22 |
| Hashing | 17 | 17 | 15 |
| Index, store | 17 | 15 | 15 |
| TLS | 16 | 16 | 13 |
| **Total** | **810** | **695** | **449** |

The first two columns ran at the same time. In an earlier profile with call graphs, maintenance, index folding and the completion scan were about 45 us of 424.
rustls's buffered reader caused 11 us of allocations and copies, the boxed request 5, and each other copy of the fragment 1 to 3.

## Plan

Gains are estimates from these profiles, unless a source is named.

1. **One owner, and one batch for each wake-up** (100 to 130 us). A plain struct owns the apps' states, the accounts and the log's buffer. Connections decode
   `Prepare`, `Propose` and `SubmitCertificate` into its inbox. One synchronous call decides all of them, appends their records, and returns the messages to sign and the
   replies with their log positions. Requests that must wait, for a quota, a predecessor or a read, keep today's futures. This removes `signing.rs`, the waiters of
   `group_commit.rs`, the `order` mutex and the boxed futures. One table keyed by the connection's app index replaces the five or so map lookups of a request. For more cores,
   shard the owner by app, over one log.
2. **Adaptive batches.** Start a commit at once if the last batch had one app. Otherwise wait for a multiple of the thread's recent run-queue delay, up to 32 ms. A validator with
   its own core then never waits, and `localnet` needs no setting. Close a batch at a multiple of the lane count where possible: a remainder of one or two votes costs 1.4 times as much.
3. **One memory pool** (20 to 30 us). A frame takes one buffer, which is its permit. rustls's unbuffered API decrypts in it, the fragment is a slice of it, and the log encodes
   straight into its aligned write buffer. That leaves one copy of the five or six.
4. **The writer sends the two square roots of the vote's hash** (30 us without IFMA). They are a quarter of a vote, the validator checks each with a few products, and
   one writer replaces 100 validators' work. This changes the wire format.
5. **Certificates** (40 to 80 us without IFMA, by the prototype). Verify them only when something reads them, which needs a review against S6. Short of that, batches of 1.5 s would
   save about 15 us, but bring late certificates nearer to the completion timeout.
6. **Ed25519 in the batch** (4 us): the checks of one batch share the inversion that encodes `R`.
