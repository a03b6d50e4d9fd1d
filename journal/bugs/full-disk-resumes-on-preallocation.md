# A full disk resumed its writes without any freed space

**Found by** the `full-disk` scenario in CI.

**Symptom.** A validator reported a full disk, and voted again within a second although the disk was still full. The votes were durable.

**Cause.** Maintenance ended the refusal whenever the active segment had preallocated blocks left. Whether it has depends on when the disk fills,
which is the likely reason that the scenario passed on earlier commits.

**Fix.** A refusal ends only with free space beyond the headroom.

**A failed attempt.** Refusing whenever there is no such space also stopped validators whose writes had not failed, and broke `without_spare_disk_space_large_proofs_are_downloaded_in_turn`.

**Test.** `a_full_disk_does_not_resume_on_preallocated_blocks`.
