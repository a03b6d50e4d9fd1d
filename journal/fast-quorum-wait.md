# Why a lowered `fast_quorum` can wait for a silent validator

With `fast_quorum` = q, a writer that stops during an upload blocks the next one while a validator is silent. We looked for a rule that drops the intent, and found an argument that there is none. The default, n, does not have the wait.

**Premises.** A correct validator never votes for two rivals (S3). Nobody can tell a slow validator from a silent one. An honest app's chain must continue once all correct validators answer, whatever a liar does. The app may have discarded the block.

Take n = 4 and `fast_quorum` = 3. V0 reports the prepared intent of H and has its fragment. V1 and V2 report neither. V3 does not answer.

| Run | What happened |
|---|---|
| A | V3 is faulty and never answers. Only V0 got the upload, so H can never be finished. The chain continues only if V0, V1 and V2 all vote for a rival |
| B1, B2 | V3 is correct and slow. V1 (in B1) or V2 (in B2) is a liar that answered the upload. So H was signed, and V3 has voted for it |

In run A, one of V1 and V2 votes for the rival first, say V1. Until then V0, V1 and the writer see the same as in B2. There the liar V2 now stops voting.
V3 has locked H and V1 its rival, so neither can get three votes, even after V3 returns. Progress in run A therefore costs the chain in run B2 for good, while waiting costs only time in both.

The argument depends on S3. A protocol in which signed answers release a lock [avoids the wait](remaining-waits.md#review), at the cost of a second signature for each write.

**What we did.** With a retention, the wait now [ends by itself](bugs/takeover-renews-last-fragments.md) once V0's fragment has expired, because retries no longer renew it. That accepts run B2 if a correct validator is cut off for one and a half retentions.
Without a retention it lasts until the validator answers or is replaced, or the app posts the block.

**Tests.** `with_a_fast_quorum_a_takeover_beside_a_silent_validator_needs_the_bytes` and `with_a_fast_quorum_a_takeover_beside_a_silent_validator_waits_only_until_the_expiry`.

**Review.** An independent review agreed with the premises and the argument. It also tried to let V3 give up its lock in run B2, once V0 and V1 have voted for the rival.
V3 cannot tell that run from one in which V0 is the liar and H has a hidden certificate from V0, V2 and V3.
