# A dropped block's intent kept an acknowledged state pending

**Found by** an independent test of the protocol.

**Symptom.** A writer uploads a block to one validator and stops. The next writer cannot reach that validator, drops the block, has another one acknowledged, and stops before it submits the certificate.
With one more validator down, the state read as pending until the app wrote again. A running writer could stall in the same way.

**Cause.** A validator with a replacement's intent casts no first vote for a rival (S16). Only a writer or a restart brought it the later mark, which discards that intent. A proposal carries no mark.

**Fix.** After it refuses with `Replaced`, a validator asks its peers for the app's head, mark and confirmed intents, and merges them as it would at a start (`app_sync.rs`). The sender's retry then succeeds. The voting rule is unchanged.
A quorum has the mark or the confirmed intent before such a header is signed, so some correct peer reports it. The completer alone would not do, since it may have missed both.

**Cost.** At most 20 queries a second for all apps together, which are served in turn. So a dishonest app can cause refusals, but little traffic.

**Tests.** `the_intent_of_a_dropped_block_does_not_keep_an_acknowledged_state_pending` and `the_intent_of_a_dropped_block_does_not_stall_a_running_writer`.
