# A state was certified on an expired proof

**Found by** an independent test of the protocol, on seven honest validator processes with a retention of 40 s.

**Symptom.** An app had the proof of its own invalid encoding certified, and proposed a state on that blob just before the proof expired.
The state got a whole retention, with one holder of the blob and no proof. `get` and `audit replay` exited with 3, and the auditor had no finding.

**Cause.** In a completion, a voter without a fragment accepted a proof's certificate of any age, and promised nothing.

**Fix.** The certificate must be as late as the vote, and the voter promises its own fragment of the proof. The completer first collects a new
certificate of the proof at the state's timestamp, with the new request `RenewProof`. The app's signature on the state authorizes it, so a liar cannot renew a proof for ever.

**Rejected.** Renewing only the voter's fragment. Of a certificate's `k` correct signers, some may hold the blob and the others one of several proofs, so that
nothing has `k` holders. The certificate that links the blob to its proof would expire too. An earlier version put the renewal in a new field of `Complete`, which would have ended rolling upgrades.

**Cost.** One more round and certificate for each attempt to complete such a state, in a network with a retention. During a rolling upgrade the renewal needs `q` upgraded validators.

**Tests.** `an_earlier_proof_gets_no_vote_for_its_state` and `a_completer_renews_the_proof_before_it_certifies_the_state`, in `repair_tests/proof_retention.rs`. Both failed before the fix.
