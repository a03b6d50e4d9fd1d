# A validator's memory bound exceeds the provisioned 2 GiB (open)

**Found by** [adding up the bounds](../memory-bounds.md).

**Symptom.** The sum is 2,614 MiB with 4 validators and 3,518 MiB with 100. No run has exceeded 2 GiB.

**Cause.** Each pool, each peer, repair, proofs and completions have their own memory, so that none waits for another, and a blob is coded whole.

**An attempt that was not adopted.** A prototype put peers' frames and the responses to a validator's own requests under one shared budget, and coded blobs in
stripes. By reading, it trades this bug for worse ones: a response holds its permit from its header on, so faulty peers can hold the budget, and a completion's
retrieval then fails as if its honest holders had not delivered. The simulation's transport has no such budget, so it would not show that. Its planned shares
added up to 1 GiB, and its notes report a peak of 1,406 MiB, so the plan proved no bound either.

Those notes name two terms that the sum omits: glibc keeps each thread's peak, and an evicted buffer leaves its pool before its task frees it.

A pool with a reserve for each peer [does not fit either](../limits.md#why-a-pool-with-reserves-does-not-reach-2-gib).

**Test.** `known_issue_the_memory_bound_exceeds_the_provisioned_memory` checks the calculation.
