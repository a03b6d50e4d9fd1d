# Expired states read as unavailable after the disks were replaced

**Found by** a review of the auditor. An independent test showed it on real processes.

**Symptom.** Once every validator that had seen a state expire was replaced, a read of it took the whole timeout and gave `Unavailable`, until a later state of the app expired.

**Cause.** The evidence, each app's highest expired certificate, is in no inventory, so repair did not restore it. A crash after a relocation could lose it too.

**Fix.** Each exchange of a full comparison, which follows every start, also asks the peer for that certificate, for the apps whose stored states begin after an unexplained gap.
Reporting `Expired` from q complete histories without a certificate was rejected: lost data would then read as expired.

**What remains.** A blob id has no timestamp. While f validators catch up and one other still has its fragment, `get --blob-id` of an expired blob has neither k fragments nor q denials,
which is also how a certified blob in repair looks. It stays `Unavailable` for that time; reads by certificate or sequence give `Expired`.
That is a wait, and its answer is true: `an_expired_blob_with_one_holder_is_unavailable_until_a_recovery_ends`. Two ways to end it sooner were rejected by reasoning:

| Option | Why not |
|---|---|
| Count "catching up" as a denial, since q validators without a fragment rule out a certificate | That holds with f faults only. After 5 lost disks of 13 and a forced recovery, a certified blob has 8 denials and one such answer, and would read as not found |
| A holder denies an expired fragment before it has deleted it | It shortens the case for expired blobs, and leaves it for abandoned uploads. Clocks that are ahead would hide data that is still on the disks |

**A second cause.** That test, extended to the end of the recovery, showed that the wait did not end there. A new disk gets each app's head, and its store's horizon starts from the latest certificate.
With no later write on the network, the expired head's blob counted as missing for another retention, and was not denied. Repair and `ready` already judged expiry by the agreed time, and denials now do too.

**Tests.** `an_expired_state_reads_as_expired_after_every_disk_was_replaced`, `the_blob_of_an_expired_head_is_not_found_after_every_disk_was_replaced`.
