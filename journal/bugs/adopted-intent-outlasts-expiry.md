# An adopted intent blocked a chain beyond the expiry

**Found by** an independent test of [the rule for kept blobs](retrievable-block-is-replaced.md), on four validator processes. No release had it.

**Symptom.** An upload reaches one validator. Two others lose their disks, and adopt its intent in a forced recovery. The fourth then stops. Before that rule, the next writer continued after one and a half retentions. With it, the writer waited for the fourth validator without a limit.

**Cause.** The rule assumed that a correct validator with a prepared intent has its fragment. One that has adopted the intent does not, so the intent could be neither dropped nor finished.

**Fix.** A prepared intent with a `fast_quorum` of n makes expired fragments usable only while at most f validators report no fragment at all (`Keepers::is_blob_kept`).
A header that was signed on its strength had all n fragments stored, so f liars cannot make a writer replace it.

**Cost.** None.

**Test.** `an_adopted_intent_delays_a_takeover_only_until_the_expiry`. The model uses the same function, and `an_expired_block_is_not_replaced_beside_a_liar` still passes.
