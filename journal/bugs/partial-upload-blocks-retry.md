# The retry of a partly uploaded block failed without limit

Found by an independent test of retries.

**Symptom.** On a chain of more than 1,024 states, after a lost log, each post without a sequence of a block with two fragments on five validators failed with `Unavailable`.

**Cause.** [The lookup](guessed-retries.md) returned the retrieval's error. A blob with fewer than k holders and fewer than q denials stays undecided, and the post never uploaded it.

**Fix.** If a quorum answers a read of the head and a second lookup is still undecided, the call is `SequenceRequired`, which names both remedies. An outage stays retryable.

**Not chosen.** Taking the call for a new state: a certified blob whose holders are slow looks the same, and would be certified twice.

**Cost.** The app must pass a sequence or call `synchronize()`. The error can take half of the timeout.

**Test.** `a_partly_uploaded_block_needs_a_sequence_if_the_chain_is_too_long_to_search`.
