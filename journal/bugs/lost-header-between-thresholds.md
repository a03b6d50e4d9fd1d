# A lost header has too many holders to be replaced, and too few to be finished

**Found by** the analysis in [the replacement's design](../replacement.md).

**Symptom.** With five correct validators, an app loses its directory while a header and its fragments are on two. Every post gets `PendingUnrecoverable` until the app posts the lost bytes.

**Cause.** A replacement needs at most f holders, and a retrieval at least k. Unless n = 3f + 1, k exceeds f + 1, and the counts in between allow neither.

**Fix.** A writer [stores the blob first](../blob-before-header.md), so a signed header always has k holders of its blob.

**Test.** `a_chain_continues_with_a_lost_header_on_two_of_five_validators`.
