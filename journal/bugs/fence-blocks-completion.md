# A writer's own denial blocked the completion of its acknowledged state

**Found by** an independent test of the protocol, on four honest validator processes.

**Symptom.** After a failover, the gateway was killed 40 ms after it acknowledged a state. That state was still pending 70 s later.

**Cause.** The writer delays a certificate for late votes, and asks for the denials of the next sequence at once. A fence is one timestamp for all sequences,
and a completion carries the app's timestamp, so the state's own signers refused to vote for it again.

**Fix.** A validator denies only the sequence after its head, so no pending header lies below a fence. Like a proposal, a denial waits up to 1 s for the certificate of its
predecessor, and the writer sends that on request. A fence that an earlier release stored does not block a header that the validator voted for before it.

Uniqueness does not depend on fences: the model check in `chains/` lets the app pass every one. The check in `replacement/` runs the new rule, and the app still always finishes its chain.

**Rejected.** Exempting only the validator's own votes: with one signer down, the completion needs a validator that has denied and not voted. A fence for each sequence would need a new record and a bound.

**Cost.** Each of the up to 64 replacements after a failover waits for the submission of its predecessor, which a slow validator delays by up to 250 ms.
A denial of the hidden state's own sequence still fences it on validators that did not vote.

**Tests.** `a_denial_of_the_next_sequence_does_not_block_a_completion` (now `a_mark_and_a_replacement_of_the_next_sequence_do_not_block_a_completion`) and `no_fence_of_a_higher_sequence_blocks_a_repeated_vote` failed before the fix.
