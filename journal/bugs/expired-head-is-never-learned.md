# A running validator never learns a head that has expired

**Found by** a seed of the simulation with long outages.

**Symptom.** A validator's disk is full for longer than the retention, and an app writes its last state meanwhile. Five minutes after space is freed, that validator still has the earlier head.

**Cause.** Comparisons carry only unexpired certificates, and heads are fetched only after a start. The writer plays no part in it.

**Open.** No read is wrong, since a head needs a quorum of answers. A restart ends it, and the app's next writer submits its head.

**Test.** `known_issue_a_validator_learns_a_head_that_expired_while_its_disk_was_full` is expected to fail.
