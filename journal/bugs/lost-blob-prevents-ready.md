# A blob that was lost with more than f disks kept validators from `ready`

**Found by** an independent test of the runbooks.

**Symptom.** After a forced recovery, one blob has fewer than k fragments, and its app does not post it again. The recovered validators were not `ready` until it expired. So no seat could be replaced or moved, and every later restart ended the same way.

**Cause.** `ready` waited for every missing blob, whether or not any wait could restore it.

**Fix.** When the restoration has made no progress for 30 s, the validator polls for the holders of the remaining blobs. If the holders and the silent validators together are fewer than k, the blob is lost. That cannot happen within the fault model.
`ready` then stops waiting for it, and the validator's `warning` counts it. The blob stays on the missing list, so nobody denies it, and repair spreads it once its app has posted it again.

A validator whose own fragment of the blob is damaged keeps waiting. Read errors can end, so an operator who waits for `ready` on all validators must not replace further disks then. Replacing that validator's disk ends its wait.

**What remains.** Byzantine validators that claim a lost blob keep it from being ruled out. With 65,536 lost blobs or more, the validator takes no snapshot of its missing list, and so never polls.

**Test.** `a_blob_that_is_lost_in_a_forced_recovery_does_not_prevent_ready` and `a_damaged_fragment_of_a_blob_with_too_few_holders_prevents_ready`.
