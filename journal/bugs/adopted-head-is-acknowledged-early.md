# A retry acknowledged a replacement whose certificate one validator had

**Found by** an independent test of the clients.

**Symptom.** A gateway crashed while it stored a replacement's certificate, and after its restart the same PUT got 200. That gateway and the one validator with the certificate
then failed, and the acknowledged state stayed pending.

**Cause.** Only the writer's own certificates [waited for a quorum to store them](hidden-replacement-after-disk-loss.md). A head from a validator's answer ended calls at once.

**Fix.** A writer has a quorum store every head before it adopts it, at one round trip in a recovery that finds a new head.

**Test.** `a_retry_is_answered_from_an_adopted_head_only_once_a_quorum_has_it`.
