# A disk replacement makes a lost header irreplaceable

**Found by** an independent test of the protocol, with only correct validators.

**Symptom.** An app loses its directory while a header and its fragment are on one of four validators, and another validator's disk is replaced. Every post gets
`PendingUnrecoverable` until the app posts the lost bytes, and `head` stays pending.

**Cause.** A recovering validator adopts every reported header as a `Loss` lock, since it may have voted for it. That lock refuses denials and has no fragment. So more than
f validators refuse the denial, and fewer than k hold the blob.

**Fix.** A writer [stores the blob first](../blob-before-header.md), so the successor finishes the header, for which a `Loss` lock votes. Weakening that lock would change a safety rule.

**Test.** `a_lost_header_is_finished_after_a_disk_replacement`.
