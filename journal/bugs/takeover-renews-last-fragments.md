# A takeover renewed the last fragments of a blob

**Found by** an independent test of the writer without a log: a seed of the simulation, with six correct validators. A first fix, the threshold of 2f + 1, covered only the case that all validators answer.

**Symptom.** A writer stops before it signs a header. The next one starts when fewer than k validators still have the blob, while others are silent. The chain stayed blocked until those answered, or the same bytes were posted.

**Cause.** The writer can drop the header only once 2f + 1 validators lack their fragments. It asked with `StoreBlob`, which renews a fragment, so each retry kept the last ones from expiring.
[Fragments that are kept for an intent](lost-header-outlasts-blob.md) would have made that permanent without any retry.

**Fix.** In a network with a retention, the writer first asks with `GetPromises` (`takeover/candidate_blob.rs`). It sends `StoreBlob` only once q validators claim the blob, or it has the blob itself. A fragment counts as absent once its promise is one and a half retentions old, [unless its intent shows that enough validators keep the blob](retrievable-block-is-replaced.md).

- That margin covers a writer that signs for half a retention after its upload, and the retention of that signature. No validator completes the header afterwards, so it cannot take a sequence that was reported as free.
- Expired fragments count as absent only after the retrieval has had a quarter of the client's timeout. Safety does not need that delay, and the model has none. But a dropped header that one correct validator has locked needs the liars' votes for its replacement.
- The writer keeps the retrieved blob until a quorum stores it. If it fetched the blob again, a liar could deliver its fragment just once in each takeover, and so have the others renewed.
- `GetPromises` sees committed records only. That suffices, since the answer follows the validator's promise of the round, which waits for a sync.

**Cost.** With a retention, a takeover takes one more round trip if it must finish a block that it does not have. The wait itself lasts until the last fragments have expired.

**Tests.** `retries_do_not_renew_the_last_fragment_of_a_blob_beside_a_silent_validator`, `a_chain_continues_beside_the_last_fragments_of_an_expired_intent`, and the model's `the_last_fragments_of_a_blob_block_no_takeover_beside_a_silent_validator`.
The model assumes that a fragment which nobody renews expires, and the first test checks that the writer renews none.

**Review.** An independent review agreed that this cannot drop an acknowledged block: the age of a fragment never replaces the q reports without a binding lock.
The model passes its scenario only by the new assumption, so the evidence for the fix is the simulation's test.
