# The runbook's repeated post left a lost block lost

**Found by** an independent test of the operator's tools.

**Symptom.** After more than f lost disks and a forced recovery, the repeated post exited with 0. The block stayed unavailable, and the validators `repairing`.

**Cause.** A repeated sequence returns its certificate and uploads nothing. The runbook had no step that restores a block.

**First attempt.** A runbook step that posts the blob alone. The repeated post still reported success for a block that nobody could read.

**Fix.** A `post_block` that did not collect its state's votes itself fetches k fragments. If it gets fewer, it stores the blob on a quorum before it returns.

**Not chosen.** Proposing the blob at every repeat: it costs quota, and extends the retention.

**Cost.** A repeat of a certified state downloads the block's size once, and holds it in memory for that time, outside the gateway's write budget. Without k reachable holders or a quorum, it gets a retryable error.

**Tests.** `a_repeated_post_uploads_its_block_only_if_that_is_not_retrievable`, `a_blob_post_restores_a_block_that_lost_its_fragments`.
