# A block that was recorded as invalid could settle

**Found by** a reading of the settlement contract.

**How it showed.** After `recordInvalidEncoding` alone, `finalizeState` and `verifyBlockRange` still succeeded for a state with that block.

**Cause.** Only a challenge read the record.

**Fix.** Both functions refuse such a state.

**What no fix can remove.** An opening of an invalid encoding that nobody has reported still verifies, and such a block settles if no auditor acts. The premises are that a blob id commits to fragments by a Merkle root, and that a validator sees one fragment. An app can then change one fragment outside the range, and no verifier can tell without decoding the blob, which costs over 160 million gas for 512 KiB by calculation. Only a commitment that proves the encoding, such as a polynomial one, would remove the auditor. That changes every blob id.

**Independent review.** Agreed that no verifier of today's certificates can tell. The last claim is refuted: a fix exists that keeps every blob id. Validators could decode a blob on request and sign that it is valid, and a contract could require f + 1 such signatures. For an opening, that costs f + 1 downloads of the one blob. For settlement it costs as much for every block, submitted or not, which is about 11 times the traffic of a write at 100 validators. It is a new statement in the protocol, and was not built.

**Cost.** 4,000 gas for `finalizeState`.

**Test.** "a block that is recorded as invalid is not finalized, and proves no range" in `contracts/test/settlement.test.ts`.
