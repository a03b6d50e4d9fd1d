# Storing a blob before signing its header

## Problem

`post_block` sent the signed header with the fragments. If the app lost its directory at that moment, a few validators held a lock on a header whose blob nobody could
rebuild. Only a [replacement](replacement.md) continued the chain, and that needs q validators without the lock. One holder was too many beside
[f silent validators](bugs/lost-header-with-silent-validator.md) or [liars](bugs/liar-denies-and-withholds-vote.md).

## Choice

A writer signs a header only once it has a certificate of the header's blob. At least k correct validators then serve that blob, so any successor can finish the header.
The rule is one condition at the point of signing, so it also covers headers from the log and from another writer's locks.

| Option | Why not |
|---|---|
| `post_block` calls `post_blob` and then `post_state` | Uploads end in any order, so calls without a sequence would lose theirs. The log's sync would follow the upload instead of overlapping it, and a repeated sequence would upload its blob |
| Sign at k votes | Up to f of them may be liars' |
| A holder votes for the replacement | [Two states at one sequence](replacement-review.md) |

- **Quota.** A validator lets a blob's request pay for one later state proposal without a fragment. It keeps a count of up to 128, not blob ids: the work is the same for any blob.
  An app can therefore cause two votes for each request of its quota.
- **Expiry.** A blob that has waited for an eighth of the retention is stored again when its header is next to be signed. The wait counts from the quorum, not from the
  timestamp, or an upload slower than that eighth would repeat for ever.
- **Finishing.** A successor asked for denials after 2 s of retrieval, and so could replace a header that it could have finished. It now waits for half of its timeout,
  or until a quorum denies the blob.

## Cost

One more round trip for `post_block`, and one more vote on each validator, which is [mostly unsigned](bugs/nominal-load-exceeds-one-machine.md). A header queues behind the fragments of later blocks on the same connection.
The window of 64 blocks now spans both round trips, which halves the highest rate of one distant app.

`Writer::with_single_round_trip`, or the file `single-round-trip` in the app directory, restores the old write. It is a property of an app, and a gateway holds many, so it
is no option of the command line. The writer's tests run in both modes.

Together with [intents](intents.md), a block took 720 to 838 us of a saturated validator's CPU, against 339 us before, in single runs of debug builds on a busy machine.
