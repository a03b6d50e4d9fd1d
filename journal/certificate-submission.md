# From the quorum to the submitted certificate

## Problem

The caller wants the certificate at the 67th vote. The validators want equal signer bitmaps: a batch
costs 112 us a certificate with equal bitmaps, and 181 us if one certificate in four lacks one signer
(signatures.md). The first 67 voters differ from block to block. Readers want the certificate at once.

The options below were decided by argument and are pinned by tests in virtual time
(`crates/certda-client/tests/writes/submission.rs`). Only the last section has timings of its own.

## When to submit

| Option | Why not |
|---|---|
| The quorum certificate, at once | Nearly every bitmap differs |
| After all `n` votes or a fixed timeout | One paused validator delays every submission by the timeout |
| Wait for those that answered before the last submission | A distant validator that misses once is never waited for again |
| Wait for those that answered at all | A validator that always answers late costs the whole grace period on every block |
| **Wait for those that answered within the last grace period** | |

The grace period is twice the time to the quorum, between 50 and 250 ms (write-path.md lengthens it). The task keeps listening until
it ends, even after it has submitted. A validator that falls silent thus delays one submission, and one that
returns is waited for from its second block on. An error counts as an answer, so a dead validator delays none.

The fuller certificate costs the app a second aggregate check, in a background job.

## Once to each validator

If the next proposal is ready first, it carries the quorum certificate and the submission is cancelled.
Building the fuller one there would put a second aggregate check on the next block's critical path, so an
app that drains a backlog sends unequal bitmaps, unless the validators report congestion (write-path.md). Otherwise a proposal carries its predecessor only to the
validators that did not sign it, and to those that ask.

A blob certificate waits one second, and is dropped if a state certificate for the blob exists by then. The
two-call flow therefore costs a validator one certificate check a block, not two.

## Lying validators

No refusal is verified. A forged `SequenceCertified` would cost a certificate check, 33 times a block. A
header that is really superseded draws such refusals from more than `f` validators, and the writer then
reads the verified head.

Validators that sent an invalid vote are suspects. They tend to answer first, so the count reaches 67 with
34 honest votes, and a check then would bisect on every block. Suspects' votes are checked only when all
validators have answered or a grace period has passed without a quorum of the others.

The median of `f + 1` reported times is no clock correction, since `f` of them can be false. The
offset moves only as far as `f + 1` reports agree, which is never past an honest one. Liars could still answer
first with a time just outside the window and keep each step small, so the writer collects reports for 50 ms,
doubling with each round.

After the quorum, only an overloaded validator or one that lacks an attachment is asked again, twice at
most. That bounds the uploads that a liar can draw once its vote is not needed.

## Verifying a certificate only when something relies on it

Most stored certificates are never read, so this would save their whole batch check: now about 11 us a block with IFMA and 27 us without. It is not built, because storing a
certificate already relies on it:

| A stored certificate | If it is invalid and unverified |
|---|---|
| Resolves the validator's vote (S15), and so ends its completion | An app shows a contract the real certificate and gives validators a false one. Nobody completes the state, which stays hidden |
| Becomes the head, and ends the locks below it (S3) | The validator forgets a lock, and may vote for a rival |
| Enters the summaries that peers compare | Validators with different false ones never agree. Repair fetches them, and charges an honest peer for an invalid certificate |
| Keeps its blob for the retention, and lets repair rebuild it | An app gets repair for a blob that no quorum holds |

The first row decides. A validator must know within the completion timeout that a valid certificate exists, whether or not anyone reads it. A later certificate of the same
app would show that the header is final, but not that its own stored certificate is valid. That would need a second state for every stored certificate, in the log, the
index, repair and every read, and a way to certify a header again below the head. With one block a second and batches of 750 ms, there is seldom a later one in the batch either.

So the check became [cheaper](bls-lanes.md#a-batch-of-certificates) instead.

## Inline or as a job

`experiments/wal-write` without arguments, n = 100, 300 samples each, alternating. One run on a shared
machine at a load average of about 115.

| Work | Inline p50 / p99, us | Job p50 / p99, us |
|---|---|---|
| Encode 1 KiB | 51 / 129 | 69 / 201 |
| Encode 16 KiB | 139 / 267 | 163 / 1,280 |
| Encode 64 KiB | 425 / 1,170 | 460 / 3,050 |
| Encode 512 KiB | 558 / 742 | 707 / 3,240 |
| Check 67 votes | 1,290 / 5,440 | 1,320 / 5,570 |

Blobs up to 16 KiB are encoded inline. The aggregate check is always a job: the switch adds 30 us, and
inline it would stall the connections of every other writer on that thread for over a millisecond. For a
process with a single app, encoding 512 KiB inline would save 0.15 ms at p50, but in a gateway it would
stall the other apps for 0.56 ms.

## Checked by the [reviews](independent-reviews.md)

- **Submissions.** A predecessor is skipped only if it equals the verified head. Every certificate still passes the check for an unrecorded vote, and
  each caller waits for the mark. (Review 4)
