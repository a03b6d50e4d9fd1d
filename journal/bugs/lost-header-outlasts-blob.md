# A lost header outlasts its blob

**Found by** [the simulation](../simulation.md).

**Symptom.** An app loses its directory while a header is on more than f validators, and a partition prevents its completion for the retention. Every later post gets
`PendingUnrecoverable` until the app posts the lost bytes.

**Cause.** Fragments expire and locks do not (S13). The holders refuse the denial, and nobody can vote for the header without its blob.

**Open.** Neither [storing the blob first](../blob-before-header.md) nor [intents](../intents.md) help. Every quorum includes a holder, so the chain continues only in one of two ways:

| Way | Why it is unsafe |
|---|---|
| A holder votes for another header | The lost one may have a hidden certificate, which verifies for ever. After the expiry, a quorum's denial of the blob no longer rules that out |
| Validators certify the header without its blob, as expired | Nothing that they keep shows that the blob was ever retrievable. A dishonest app and f liars give one correct validator a fragment, wait for the retention, and have a certified state whose block no auditor could ever read |

On at most f validators, the header is replaced.

**Test.** `known_issue_a_chain_continues_after_the_blob_of_a_lost_header_expires`, which is expected to fail.
