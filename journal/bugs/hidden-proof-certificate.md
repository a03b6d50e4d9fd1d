# A hidden certificate of a proof outlived the proof

**Found by** an independent test of the protocol, on seven validator processes with one liar.

**Symptom.** The liar had a proof certified, hid the certificate while two disks were replaced in turn, and then published it. A state on that blob had neither
bytes nor a proof, and after a restart no validator became `ready` again.

**Cause.** The vote for a proof was the only one that was not logged as unresolved. Nobody completed it, and a recovering validator did not wait for it.

**Fix.** The voter logs an unsigned blob vote for the proof's blob, in a proposal and in a renewal. Completion certifies that blob at the vote's timestamp, and repair keeps it. Three details follow:

- A completion carries the app's grant, so a voter that lacks it fetches it from its peers first.
- A proof's blob can exceed `max_blob_bytes`. The limit does not apply to an unsigned completion, which needs a correct holder anyway.
- All validators may hold a proof from an earlier certificate, while one has voted for its renewal. The poll for an unsigned vote therefore counts only promises from the vote's timestamp.

**Rejected.** Completing the link itself. It needs a new record and a new kind of receipt, and a link that is published later is true anyway.

**Cost.** A proof with `k` holders and no public certificate gets a blob certificate in its app's name, and is stored on all validators at that app's expense. That includes the loser of two honest proposals.

**Tests.** `a_hidden_proof_survives_the_replacement_of_its_signers_disks`, `a_hidden_renewal_survives_the_replacement_of_its_signers_disks` and `a_single_vote_for_a_renewal_is_settled`.
