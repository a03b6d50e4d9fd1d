# An equal post made a retry double its block

Found by two independent tests of the SDK.

**Symptom.** An idle chain posted two equal blocks without sequences during an outage. The first call timed out, the app posted
another block, and then retried the first. The retry became a fourth state, with an outdated root and no error.

**Cause.** The return of any state removed the ambiguous records with equal content, on the assumption that the app had chosen between them.

**A first fix** removed them only for a later call that passed a sequence. The second test then posted a new equal block with the
`next_sequence` of its error, and retried the first post: it was doubled again. A new state says nothing about an earlier post.

**Fix.** The rule is removed. A record lasts until a call returns its state, or `synchronize()` reports it, as the documents said.

**Cost.** An app that posts equal blocks without sequences, and gives up such a retry, gets `SequenceRequired` for each of them until it calls `synchronize()`.

**Tests.** `an_equal_post_in_flight_does_not_resolve_a_skipped_retry` and `an_equal_new_state_does_not_resolve_a_skipped_retry` each failed with a state at sequence 4.
`a_block_that_an_earlier_process_may_have_returned_needs_a_sequence` asserted the removed rule, and now expects the error before `synchronize()`.
