# Validators denied certified data after a forced recovery

**Found by** reading the runbook, which told operators to wait two minutes for that reason. In the simulation, with 10 of 13 disks lost and slow survivors, a forced validator
answered `NotFound` for a certified blob.

**Cause.** A full comparison needs any 2f or 2f + 1 peers. With more than f lost disks, those can all be lost ones, whose empty inventories compare fastest.

**Fix.** The forced recovery fetches the certificates of every survivor before it clears the sign of lost locks. Survivors and forced validators are 2f + 1 together, so
each later comparison includes at least f of them. Nothing new is stored or sent.

**What remains.** A certificate that no survivor has stored is found only if the survivors complete their votes. In the simulation, with a blob that all 13 had signed,
nobody denied it after the loss of 5 or 8 disks. After the loss of 9 or 10, too few fragments remain to complete it, and every lost validator denied it until the run ended, 30 s later:
`known_issue_after_a_forced_recovery_no_validator_denies_an_unpublished_certificate`.

**Cost.** The command takes as long as the transfer of the certificates, and the verification of a restored log. A survivor that never finishes its exchange must be named in `--skip-peers`.

**Test.** `no_validator_denies_a_certified_blob_after_a_forced_recovery`.
