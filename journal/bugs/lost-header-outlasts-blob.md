# A lost header outlasts its blob

**Found by** [the simulation](../simulation.md).

**Symptom.** An app loses its directory while a header is on more than f validators, and a partition prevents its completion for the retention. Every later post gets
`PendingUnrecoverable` until the app posts the lost bytes.

**Cause.** Fragments expire and locks do not (S13). The holders refuse the denial, and nobody can vote for the header without its blob.

**No rule continues the chain.** Neither [storing the blob first](../blob-before-header.md) nor [intents](../intents.md) help. Every quorum includes a holder, so the chain continues only in one of two ways:

| Way | Why it is unsafe |
|---|---|
| A holder votes for another header | The lost one may have a hidden certificate, which verifies for ever. After the expiry, a quorum's denial of the blob no longer rules that out |
| Validators certify the header without its blob, as expired | Nothing that they keep shows that the blob was ever retrievable. A dishonest app and f liars give one correct validator a fragment, wait for the retention, and have a certified state whose block no auditor could ever read |

On at most f validators, the header is replaced.

Both rest on runs that the validators cannot tell apart. With n = 4, let validators 0 and 1 hold the lock, and let 2 and 3 report none. Validator 3 may be a liar that voted too, so that a certificate exists, and a vote of 0 or 1 for a rival forks that run.
Or validator 1 may be the liar, with a dishonest app, so that the blob never had k holders. A vote of 2 or 3 for the header without its fragment breaks P1 in that run.

**It is a wait, and no wrong answer.** An honest app can be affected, if an outage that began during a write lasts for the whole retention. It gets a retryable error that names the block, and no sequence is reported as free.
That block was never acknowledged, so the app still has it if it follows the documentation, and posting it ends the wait. So the case is in the fault model's table of waits.

**Test.** `a_chain_waits_for_the_expired_block_of_a_locked_header`.
