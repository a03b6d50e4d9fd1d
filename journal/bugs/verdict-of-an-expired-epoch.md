# An invalid encoding's certificate was never renewed

**Found by** an independent test of the auditor's tools.

**How it showed.** An app had its own invalid blob certified as such, waited until the contract had expired that epoch, and then used the blob as a block. `challengeState` reverted, and the state became final. A verifier that was deployed in a later epoch needed no wait.

**Cause.** Validators answered a report with the stored certificate, whatever its epoch. Only the repair of a missing fragment renewed it.

**Fix.** A report needs a certificate of the current epoch, and voters sign a proof once more in each epoch. The client confirms the epoch with a quorum, and ignores an earlier certificate, which a liar could return. `check-pending` renews its saved ones. Repair still accepts the previous epoch's. A voter needs its usual evidence that the app posted the blob, so renewals end when the blob has expired.

**Cost.** One more certification for each reported blob and epoch. `certify-invalid` needs a quorum even if the certificate is stored.

**Test.** `each_epoch_certifies_a_reported_invalid_encoding_once`, and the first game of `contracts/test/settlement-game.test.ts`.
