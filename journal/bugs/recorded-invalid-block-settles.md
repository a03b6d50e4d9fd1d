# A block that was recorded as invalid could settle

**Found by** a reading of the settlement contract.

**How it showed.** After `recordInvalidEncoding` alone, `finalizeState` and `verifyBlockRange` still succeeded for a state with that block.

**Cause.** Only a challenge read the record.

**Fix.** Both functions refuse such a state.

**What no fix can remove.** An opening of an invalid encoding that nobody has reported still verifies, and such a block settles if no auditor acts. The premises are that a blob id commits to fragments by a Merkle root, and that a validator sees one fragment. An app can then change one fragment outside the range, and no verifier can tell without decoding the blob, which costs over 160 million gas for 512 KiB by calculation. Only a commitment that proves the encoding, such as a polynomial one, would remove the auditor. That changes every blob id.

**Independent review.** Agreed that no verifier of today's certificates can tell. The last claim is refuted: a fix exists that keeps every blob id. Validators could decode a blob on request and sign that it is valid, and a contract could require f + 1 such signatures. For an opening, that costs f + 1 downloads of the one blob. For settlement it costs as much for every block, submitted or not, which is about 11 times the traffic of a write at 100 validators. It is a new statement in the protocol, and was not built.

**Why validators do not sign that they decoded a blob.** The statement itself is small, like the [confirmation of an old state](gateway-forges-old-certificates.md). It was examined, and it costs more than the bug.

- It protects only a verifier that requires it. Every range proof that 0.3.0 saved lacks it, and so does the argument of `verifyOpening`. Accepting those leaves the app the old format, and refusing them invalidates stored evidence, for good once the blob has expired.
- Anyone may ask for a range proof, and the request makes f + 1 validators download and decode the blob. That is the work of a report of an invalid encoding, so it needs the same paced queue, where each further source delayed a request by 0.12 s in [the simulation](../encoding-reports.md#a-prototype-of-the-upload): 48 s with 384 sources.
  A report needs one holder's turn, and this statement f + 1 turns. An app with a false root in a valid block could so delay the fraud proof against it, which today needs nothing but the block.

The statement was not prototyped, so those delays are of the existing queue. An invalid encoding is better caught as today: the auditor reads every block, and one certificate stops the block's settlement and its openings.

**Cost.** 4,000 gas for `finalizeState`.

**Test.** "a block that is recorded as invalid is not finalized, and proves no range" in `contracts/test/settlement.test.ts`.
