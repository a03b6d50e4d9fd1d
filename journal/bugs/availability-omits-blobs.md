# `audit availability` passed without some certified blobs

**Found by** a review of the audit.

**Symptoms.** A final state below the head that lacked its own certificate was in no inventory, so its blob was not checked. A certificate was listed only if f + 1 answers had it, so
f fast liars and one slow holder could hide it.

**Fix.** The audit records which sequences it has listed, and reads every gap below each app's head. Such a state is checked, expired, or reported as pending.
A key with f or fewer reports is accepted if its reporter serves the certificate; one that fails to answer is not asked again.
A sample that is smaller than the inventory does neither, since it promises nothing about any one blob.

**Cost.** With a retention, one read of the expired range for each app.

**Tests.** `census_waits_for_a_final_state_below_the_head_that_lacks_its_certificate`, `census_finds_the_blobs_that_one_validator_of_its_quorum_lists`.
`census_is_incomplete_when_most_validators_have_lost_their_disks` expected its lost blob to be unlisted, and now expects it to be counted as unavailable.
