# A challenge used a state of an expired epoch

**Found by** an independent test of the auditor's tools.

**How it showed.** `calldata challenge-ancestor` reverted with `ExpiredEpoch`, although the evidence had a current state. By reading, a block from before the verifier's first epoch could not be challenged at all, and neither could one more than about 650 headers below an accepted state.

**Cause.** The command selected the fewest headers. `check-pending` saved only one state after each run of headers, and none where it had saved a rival. The contract hashed all headers in one transaction.

**Fix.** The selection prefers the latest epoch, or takes any epoch from that of `--submitted` on. `check-pending` saves states up to one of the head's epoch. `recordInvalidAncestor` checks 640 headers at a time. It needs no state certificate, because it records only that a header descends from an invalid block, which the hashes prove.

**Cost.** `challenge-ancestor` prints several lines beyond 640 headers, and needs a new settlement contract for them.

**Test.** The last two games of `contracts/test/settlement-game.test.ts`, and `contracts/test/large-calls.test.ts`.
