# A final header named another app's invalid blob

**Found by** an independent test of the protocol, on four validator processes with one liar and two grants.

**Symptom.** Sequences 1 and 2 were certified, and sequence 0 never was. `audit replay` exited with 3 and had no finding.

**Cause.** A vote on the certificate of a proof returned before the check of the blob's owner. Validators without a fragment voted for the header, and a chained
vote made it final. Its holders refused it, so without the liar it never had a quorum again.

**Fix.** That vote now [promises the voter's fragment of the proof](state-on-expired-proof.md), through the same function as every other vote. A proof's blob has the
invalid blob's app id, so the one check of the owner covers it. No vote without a promise is left. It costs one read of a fragment.

**Test.** `a_header_that_names_the_invalid_blob_of_another_app_gets_no_vote`, which got a vote before the fix.
