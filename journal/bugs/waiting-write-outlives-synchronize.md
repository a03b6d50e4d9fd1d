# A waiting request was certified after `synchronize`

**Found by** an independent test of interchangeable gateways.

**Symptom.** An app's host stopped without closing its connections, while block 1 was uploading and block 2 waited for it. After the restart,
`synchronize` returned 1, and the app posted another block 1. The old block 2 was then certified on top of it, and the new block 2 got 409 `conflict`.

**Cause.** `synchronize` only took the writer's next turn. A request that was uploading, or waiting for a later sequence, stayed alive.

**Fix.** `synchronize` first ends the app's earlier block and state requests on its gateway with 503 `preempted`, and waits until they are dropped.

**Open.** The same happens if the request waits on another gateway, or is still in transit. That gateway cannot tell it from a request that was sent
after the synchronization, since a request names its sequence and not its predecessor. Failing every waiting request after another writer's round would
leave the uploads and the requests in transit. A complete fix needs a precondition in the request, such as the previous state root.

**Tests.** `synchronize_drops_the_writes_that_wait_on_its_gateway` and `known_issue_synchronize_drops_the_writes_that_wait_on_another_gateway`.
