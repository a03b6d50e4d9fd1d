# A state on the blob of a proof exceeded the blob limit

**Found by** an independent test of the protocol, with one dishonest app.

**Symptom.** The proof of an invalid encoding of the maximum size is a slightly larger blob of the same app. The app had a state on that blob certified.
`audit verify-export` then exited with 5 on the intact export of all apps, and `verify --blob` rejected the bytes that `get` returned.

**Cause.** A validator checked the size of an uploaded fragment only, and not of one that it had stored. Both commands assumed the limit.

**Fix.** Proposals and completions check the size of the promised blob. A proof's own completion and a final ancestor are exempt.
Both commands accept the size of the largest proof, since such states may exist, and a [hidden proof](hidden-proof-certificate.md) gets a blob certificate. It costs one comparison, and one hash in a completion.

**Test.** `a_state_on_the_stored_blob_of_a_proof_cannot_exceed_the_blob_limit` got a vote before the fix. The commands' higher limit has no test of its own.
