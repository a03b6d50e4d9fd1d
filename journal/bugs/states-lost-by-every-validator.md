# States that every validator lost cannot be restored

Found by an independent test of the runbooks. It is beyond the fault model.

**Symptom.** All four validators were restored from backups taken after block 1 of 5, and forced a recovery. The repeat of the last post made
sequence 4 the head. The repeats of 2 and 3 restored their blobs, and exited with 3. A replay stops at sequence 2, and
`audit availability` exits with 3 until the states expire. The runbook said that these repeats restore everything.

**Cause.** The loss is beyond the fault model: no validator has those headers or certificates. The app's log keeps only its head.

**Why it is not fixed.** A repeat cannot certify the state again: a validator votes below its head only for an ancestor that the headers
above it prove, and those are lost too. Only the app's saved certificates can fill the range, and no command submits one. No such command was
attempted. The runbook now states this outcome.

**Test.** `a_state_below_the_head_that_every_validator_lost_stays_unavailable`.
