# A proof with `k` holders and fewer votes stayed undecided

**Found by** reading, in a review of completion. Its voters showed `undecided blobs`, and each recovery waited 60 s for them, until the proof expired.

**Cause.** A validator whose download outlasted the vote window kept its fragment of the proof, and had no vote for it. Polls counted it as a holder, so the blob could not be ruled out.
Its completion needs `k` unsigned votes, so it could not be completed either.

**Fix.** The fragment is stored together with an unresolved vote. Polling for votes instead of fragments was rejected: a validator that has the certificate has no vote left, so the poll could rule out a certified blob.

**Cost.** One record for each proof.

**Test.** `a_proof_with_k_holders_and_one_vote_is_completed`.
