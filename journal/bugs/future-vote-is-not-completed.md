# Disk replacements lost a block that was acknowledged while the clocks were ahead

**Found by** an independent test of the clock fixes. With all clocks ahead, a gateway acknowledged a block and was killed before it submitted the certificate. The clocks were corrected, and
three of four disks were replaced in turn, each after all validators were `ready`. The block could no longer be read. `43a83c5` has the same bug.

**Cause.** No validator completed a proposal whose timestamp was ahead of its clock, even one that it had voted for. The vote became undecided, which ends a recovering peer's wait.

**Fix.** Such a header or blob is completed at the app's timestamp, because the hidden certificate promises the retention from then, with
receipts from the present vote window. An app can sign any timestamp, so the voter needs its own promise from that time, or those of `k` validators.
Otherwise an app and one liar could extend a retention at will.

**The same mistake elsewhere.**

- The first version left a validator `repairing` if the blob was an invalid encoding: a proof at the present time does not cover a future certificate. The proof now takes that certificate's timestamp.
- Failed uploads from that period counted toward the app's limit of overdue votes. They no longer do.

A hidden certificate for an invalid encoding needed [another fix](proof-expires-before-hidden-certificate.md).

**Cost.** One poll by each voter that lacks the promise. The completion needs a quorum of upgraded validators.

**Tests.** `an_unpublished_certificate_from_clocks_that_were_ahead_is_repaired`, and `repair_tests/future_votes.rs`.
