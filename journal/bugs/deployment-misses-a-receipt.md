# The contracts' tools missed a receipt

**Found by** repeated runs of the gas tests on a busy machine.

**How it showed.** Two of about 20 runs failed. The one whose output was kept had waited 180 s for a transaction's receipt.

**Cause.** Probably a race in the client library, which asks for a receipt again only after a new block. A local chain mines none while it waits.

**Fix.** `waitForReceipt` polls for the receipt itself.

**Cost.** The deployment no longer follows a transaction that its sender replaces.

**Test.** None is deterministic. With the fix, 48 of 48 runs passed, four at a time.
