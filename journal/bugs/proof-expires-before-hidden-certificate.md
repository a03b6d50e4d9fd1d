# A proof expired before the hidden certificate of its invalid encoding

**Found by** reading [the fix for clocks that were ahead](future-vote-is-not-completed.md). In the simulation, a signer on a new disk was `ready` with neither its fragment nor the proof.

**Cause.** An invalid encoding on fewer than `q` validators gets no certificate of its own, so its proof had a present timestamp. Only the blob's holders renewed that, and disk replacements erase their fragments.

**Fix.** With a retention, the proof takes the future timestamp of its proposer's promise, if `k` validators have promised the blob from then. So a correct one has accepted that time from the app.
Voters allow this only until a proof is that late. The periodic renewal is removed, and a state on such a blob is now completed too.

**Cost.** One poll by each voter of such a proof.

**Test.** `the_proof_of_a_hidden_invalid_blob_from_clocks_that_were_ahead_lasts_as_long`.
