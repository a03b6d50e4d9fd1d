# The nominal load no longer fitted one machine

**Found by** the comparison of `43a83c5` with the write in [three round trips](../intents.md), on 32 cores without AVX-512 IFMA.

**Symptom.** 6 to 17% of the writes of 300 apps on 100 validators failed, and the median took 4 to 6 s instead of 40 ms.

**Cause.** Each validator signed two votes for a block. The writer verified the blob's votes and then discarded them, since the state's certificate covers the blob.

**Fix.** `StoreBlob` is a blob's proposal whose answer has no signature. The validator checks, records and syncs what it did before, so completion is unchanged.
The writer needs only to know that k correct validators store the blob. q answers on authenticated connections show that, as q signatures did: a liar could sign and discard too.
Without a certificate, a blob whose state is 4 s late is completed by the validators, at the app's cost. So the writer asks for signatures on its first block, while blocks
take over 2.5 s, and beyond 4 MiB in flight.

**Cost.** A sudden delay leaves up to 4 MiB of blobs to completion, as a crash does. A validator of an earlier release gets the first such fragments twice.

**Tests.** `a_block_after_the_first_takes_four_requests_and_one_signature` counted 20 signatures for 10 blocks without the fix.
