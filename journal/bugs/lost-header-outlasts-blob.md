# An unfinished header outlasted its blob

**Found by** [the simulation](../simulation.md), and again by an independent test of power losses.

**Symptom.** An outage begins during a write, and lasts longer than the retention. Every later post got `PendingUnrecoverable` until the app posted the old bytes.
A writer returns before any validator has stored the certificate, so the block may have been acknowledged, and discarded by the app.

**Cause.** Fragments expired and locks did not. The holders of the lock vote for no rival, and nobody can vote for the header without its blob.

**The earlier argument.** This file used to say that no rule continues the chain. A holder that votes for a rival may fork it, and a vote without a fragment breaks P1.
Both are true. But the argument took for granted that the fragments are gone, which was our own choice.

**Fix.** The store keeps a fragment past its promise while a binding lock or an intent above the head names it (`index/unfinished_blobs.rs`). Prepared intents count, because the signed header may reach one validator only.
Relocation copies such a fragment out of its expired segment, with its old timestamp. So it is no new promise and no claim under S20, and no stored format changed. The next writer renews or retrieves the blob, and finishes the header.

- An app's kept blobs end where they exceed its quota times the retention, and after 256 blobs. The first is always kept.
- Validators still complete no expired signature. After a start or a loss, each retrieves the kept blobs that it lacks and k validators deliver, and stores its fragment with the header's timestamp (`completion/kept_blobs.rs`).
  `ready` waits for one attempt at each, and for at most 60 s, since a dishonest app can have 256 of them on a slow liar. The attempts continue afterwards.
- A kept fragment must not block a takeover for ever. See [the last fragments](takeover-renews-last-fragments.md).
- The state still reads as expired until a writer finishes it. As pending, one dishonest app would fail every audit of all apps for good. A holder cannot deny the blob, so a reader also accepts q validators without an unexpired promise as evidence.

**Cost.** A dishonest or abandoned app holds up to one more retention's worth of its quota, without a time limit. Each checkpoint looks up the blobs of the expired locks and intents.

**What remains.** Fewer than k correct validators keep the blob if an earlier release has deleted it, or if disks are replaced while its holders do not deliver.
With `post_state`, the quorum that stores the blob can also differ from the one that has the intent, if the outage begins before repair has spread the blob. The two share k validators, which may include liars.

**Tests.** `a_chain_continues_after_a_locked_header_has_expired`, `an_acknowledged_block_outlasts_a_power_loss_before_its_submission`, `an_expired_header_is_finished_beside_each_liar`, `the_blob_of_an_expired_header_outlasts_replaced_disks`, and the store's `unfinished_blobs`.
The model of takeovers has kept fragments. It no longer excuses a wait for a block that was posted in one call, and refutes the mutation `KeptFragments`.
The simulated app no longer posts an expired block again while k correct validators hold it.

**Review.** An independent test confirmed the fix on real processes, with 16 pipelined blocks, restarts, lost indexes, a liar and a stopped validator. It found that [a revocation deleted the fragments](revocation-deletes-kept-fragments.md).
It also reproduced the case of replaced disks: each validator was `ready` before the next disk was wiped, and the chains stayed blocked. The retrieval of kept blobs was added for that.
