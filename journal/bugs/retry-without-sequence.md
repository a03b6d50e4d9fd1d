# A retry without a sequence put a block in the chain twice

Found by an independent test of the SDK.

**Symptom.** An app posted a block a second without `sequence`, and repeated each call while its error was retryable. After a
quorum outage of 38 s, two blocks were in the chain twice.

**Cause.** The writer forgot a certified, unreturned state as soon as it appended another header. A retry is matched only at the front
of the queue, so the blocks that were posted during the outage erased the record that it needed. A restart forgot such a state too,
once the logged head covered it.

**Fix.** A record now lasts until a call returns its state or `synchronize()` reports it, and is part of every log record (format
version 3). A call that was queued before `synchronize()` returned still matches. There are at most 1,024 records. After an eviction
any call may be a retry, so one that matches nothing gets `SequenceRequired` until the next `synchronize()`.

**Not chosen.** Matching on arrival needs the blob id, so it would encode blobs before admission, and it does nothing for a retry after
a backoff. Keeping records for one more timeout only moves the limit.

**Cost.** 73 bytes in each log record for each unreturned state. `synchronize()` before a retry now makes that retry a new state.

**Tests.** `retries_in_an_outage_above_the_timeout_put_each_block_in_the_chain_once`,
`a_retry_finds_its_first_attempt_after_concurrent_posts_and_a_restart` and the others in `certda-client/tests/writes/retries.rs`.

[guessed-retries.md](guessed-retries.md) has the present rule.
