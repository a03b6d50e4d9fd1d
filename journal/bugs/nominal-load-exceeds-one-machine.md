# The nominal load no longer fitted one machine

**Found by** the comparison of `43a83c5` with the write in [three round trips](../intents.md), on 32 cores without AVX-512 IFMA.

**Symptom.** 6 to 17% of the writes of 300 apps on 100 validators failed, and the median took 4 to 6 s instead of 40 ms.

**Cause.** 32 cores give each of 300 blocks a second 107 ms, and `43a83c5` needs about 70. A block now takes four requests to each validator instead of two, and three Ed25519 checks
instead of one. Each validator also signed two votes for a block. The writer verified the blob's votes and then discarded them, since the state's certificate covers the blob.

**Partial fix.** `StoreBlob` is a blob's proposal whose answer has no signature. The validator checks, records and syncs what it did before, so completion is unchanged.
The writer needs only to know that k correct validators store the blob. q answers on authenticated connections show that, as q signatures did: a liar could sign and discard too.
Without a certificate, a blob whose state is 4 s late is completed by the validators, at the app's cost. So the writer asks for signatures on its first block, while blocks
take over 2.5 s, and beyond 4 MiB in flight.

**Cost.** A sudden delay leaves up to 4 MiB of blobs to completion, as a crash does. A backlog of over 2.5 s restores the second signature, and so sustains itself.
A validator of an earlier release gets the first such fragments twice.

**Tests.** `a_block_after_the_first_takes_four_requests_and_one_signature` counted 20 signatures for 10 blocks without the fix.

**Gain.** 25 validators, 300 apps and 128 KiB blocks give each validator the nominal load. In turn on a busy machine, without IFMA, at a commit interval of 32 ms:

| Variant | Validator, us a block |
|---|---|
| `43a83c5` | 451, 459, 468 |
| Before the fix | 840, 849, 884 |
| With it | 662, 658, 710 |
| Not kept: blob and intent go to q validators only, and the others get their fragment with the header | 650, 613, 666 |

**Still open** (`known_issue_a_block_takes_too_many_requests_for_one_machine`, which only counts requests). A block now takes about 106 ms, so there is no slack:
no write failed in 15 s, and 5 to 12% did in 60 s ([current figures](../../docs/performance.md)). With 25 validators, the runtime thread took 15% more for 10 s from the 40th second,
when the full pass and expiry begin. That is the likely start of the backlog.

| Idea | Why not |
|---|---|
| The last row above | It gains 2 to 7%, and each newly silent validator would cost a timeout |
| Wrong guess: new background work | 100 idle validators take 0.29 cores at `43a83c5`, and 0.30 before the fix |
| A commit interval of 80 ms | 992 us against 1,060 in single runs of 100 validators, both with a backlog |
| No check of the app's signature on a blob or an intent | The three checks are 19% of a validator's time, but completion and recovery rely on those signatures |
| No signed votes in a backlog either | The writer cannot tell an overloaded network from its own slow link, where the validators would complete every blob |
| A fast path: the header follows at once if all n store the blob together with its intent | Not built. It needs a new rule for successors and recoveries, and one faulty validator disables it |
