# A takeover renews the last fragments of an expired blob

**Found by** an independent test of the writer without a log: a seed of the simulation, with six correct validators.

**Symptom.** An intent is confirmed, its writer dies before it signs, and the blob expires. Four validators have deleted it, and two have not yet. Every later post gets `PendingUnrecoverable`.

**Cause.** Two fragments cannot rebuild the blob, and four validators without one are no quorum. That wait would end with the next deletion, but each takeover's `StoreBlob` renews the two promises.

**Fixed if all validators answer.** A blob is now lost once 2f + 1 validators lack it.

**Open beside silent validators.** The same bytes end the wait, and so does a pause of a retention. Refusing to renew an expired fragment would block a header that more than f validators have locked, which a renewal can finish.
A takeover could instead count the holders of an old blob before it renews it.

**Tests.** `a_chain_continues_beside_the_last_fragments_of_an_expired_intent` passes. `known_issue_the_last_fragments_of_a_blob_block_a_takeover_beside_a_silent_validator` is expected to fail.
