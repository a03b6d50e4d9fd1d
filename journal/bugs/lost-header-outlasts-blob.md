# A lost header outlasts its blob

**Found by** [the simulation](../simulation.md).

**Symptom.** An app loses its directory while a header is on more than f validators, and a partition prevents its completion for the retention. Every later post gets
`PendingUnrecoverable` until the app posts the lost bytes.

**Cause.** Fragments expire and locks do not (S13). The holders refuse the denial, and nobody can vote for the header without its blob.

**Open.** No safe fix is known, and [storing the blob first](lost-header-with-silent-validator.md) does not help. The header may have a hidden certificate, so a lock that expired would permit a second state at
its sequence.

**Test.** `known_issue_a_chain_continues_after_the_blob_of_a_lost_header_expires`, which is expected to fail.
