# Expired states read as unavailable after the disks were replaced

**Found by** a review of the auditor. An independent test showed it on real processes.

**Symptom.** Once every validator that had seen a state expire was replaced, a read of it took the whole timeout and gave `Unavailable`, until a later state of the app expired.

**Cause.** The evidence, each app's highest expired certificate, is in no inventory, so repair did not restore it. A crash after a relocation could lose it too.

**Fix.** Each exchange of a full comparison, which follows every start, also asks the peer for that certificate, for the apps whose stored states begin after an unexplained gap.
Reporting `Expired` from q complete histories without a certificate was rejected: lost data would then read as expired.

**What remains.** A blob id has no timestamp. While f validators catch up and one other still has its fragment, `get --blob-id` of an expired blob has neither k fragments nor q denials,
which is also how a certified blob in repair looks. It stays `Unavailable` for that time; reads by certificate or sequence give `Expired`.
See `known_issue_an_expired_blob_with_one_holder_is_not_found_during_a_recovery`.

**Test.** `an_expired_state_reads_as_expired_after_every_disk_was_replaced`.
