# An adopted lock on an oversized proof kept peers from `ready`

**Found by** an independent test of completion, on seven validator processes with a retention. A liar reported a header that names the blob of a proof above `max_blob_bytes`, and a recovering validator adopted it.

**Cause.** All voters [refuse that blob](state-on-oversized-proof.md). The attempts were short of votes, which is never given up.

**Fix.** More than `f` such refusals are inconclusive, like those for another app's blob. After 60 s the blob is undecided, and delays no peer. Its holder warns of it until it expires.

**Test.** `an_adopted_lock_on_an_oversized_proof_does_not_keep_peers_from_ready`.
