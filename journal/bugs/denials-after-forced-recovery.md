# Validators denied certified data after a forced recovery

**Found by** reading the runbook, which told operators to wait two minutes for that reason. In the simulation, with 10 of 13 disks lost and slow survivors, a forced validator
answered `NotFound` for a certified blob.

**Cause.** A full comparison needs any 2f or 2f + 1 peers. With more than f lost disks, those can all be lost ones, whose empty inventories compare fastest.

**Fix.** The forced recovery fetches the certificates of every survivor before it clears the sign of lost locks. Survivors and forced validators are 2f + 1 together, so
each later comparison includes at least f of them.

**Cost.** The command takes as long as the transfer of the certificates, and the verification of a restored log.

**Test.** `no_validator_denies_a_certified_blob_after_a_forced_recovery`.

## A certificate that no survivor stored

With a blob that all 13 had signed, nobody denied it after the loss of 5 or 8 disks, because the survivors completed it. After the loss of 9 or 10, every lost validator denied it.

**Cause.** The survivors count fewer than k holders, and settle their votes. That count rules out a certificate only while at most f disks are lost. They settle
within seconds, long before an operator acts, so their lists of undecided blobs are no help.

**Fix.** The forced recovery also asks each survivor for its promises without a certificate (`ListUncertifiedBlobs`, a scan of its index), and stores each as a promise without a
fragment. It does not deny such a blob until the promise expires. With L lost disks, a certified blob has at least q - L holders, and 2f + 1 - (n - L) validators are
forced. Those are f + 1 together, so no q validators deny it.

**Cost.** An abandoned upload that could have been certified reads as unavailable instead of not found. At most 1,048,576 promises are taken from one survivor, and none from an earlier release.

**Test.** `after_a_forced_recovery_an_unpublished_certificate_is_not_reported_as_not_found`.

**What has no fix.** If every correct signer lost its disk, the remaining disks equal those of a run in which the blob was never posted. Only denying nothing at all would be right in both:
`after_the_loss_of_all_its_signers_a_blob_with_an_unpublished_certificate_is_denied`. By reading, the f + 1 also shrink with each signer that lies and each later loss of one of their disks,
since an ordinary recovery copies no promises. A read by certificate is never not found.

## A survivor that lied about its inventory stalled the command

**Cause.** The first fix repeated the exchange with each survivor until it succeeded.

**Fix.** After 200 s without a new certificate, a survivor that contradicted itself in every exchange counts as dishonest, and the command goes on. Its locks are still merged. One that
refused or timed out may be correct and the only holder of a certificate, so the command fails and names it.

**Tests.** `a_forced_recovery_ends_beside_a_survivor_that_lies_about_its_inventory`, `a_forced_recovery_fails_with_the_index_of_a_survivor_that_withholds_its_inventory`.
