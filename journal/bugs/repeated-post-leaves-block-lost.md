# The runbook's repeated post left a lost block lost

**Found by** an independent test of the operator's tools.

**Symptom.** After more than f lost disks and a forced recovery, the repeated post exited with 0. The block stayed unavailable, and the validators `repairing`.

**Cause.** A repeated sequence returns its certificate and uploads nothing. The runbook had no step that restores a block.

**Fix.** The runbook has one: a post of the blob alone. The repeated post is unchanged. Its certificate is true, and checking the holders at every retry would
make each one cost a retrieval, for a case beyond the fault model.

**Test.** `a_blob_post_restores_a_block_that_lost_its_fragments` follows the new step.
