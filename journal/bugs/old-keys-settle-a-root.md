# Keys that may have leaked could settle a root

**Found by** a review of the design.

**How it showed.** After two amendments within the grace period, the settlement contract accepted certificates whose keys the fault model lets leak. They could submit a forged root, or stop an honest app with a forged certificate of an invalid encoding.

**Cause.** The contract ended an epoch only by time. That was deliberate: ending it after two amendments would take a challenge's certificates away during its period.

**Fix.** Only the state certificate in a challenge needs that rule. A forged one must still name a blob of the app that a recent quorum has found invalid. So submissions and certificates of invalid encodings must be of the latest or the previous epoch, and the latter are [renewed](verdict-of-an-expired-epoch.md). The verifier is unchanged, and returns the epoch for other contracts to check.

**Cost.** 3,000 gas for each call. An auditor whose transaction is overtaken by two amendments must get a new certificate.

**Independent review.** Agreed. The rule depends on validators certifying only an invalid blob that the app's key or writer key has signed, which `admit_proof` checks. It has one more cost: after two amendments, an app's last state can be submitted only by way of a new one, so a revoked app's never. An app should submit before a series of key rotations.

**Test.** "the keys of an epoch before the previous one can neither submit nor accuse" in `contracts/test/settlement.test.ts`.
