# After a restored or lost log, an equal block was dropped

Found by an independent test of the SDK.

**Symptom.** A new block without a sequence got the certificate of an equal, acknowledged one. The log was a backup from the middle of that post, or it was lost before
any validator had received the certificate.

**Cause.** The writer trusted "not returned" in a log that it knew to be a copy, and assumed the same of a locked header that its log lacked.

**Fix.** Both count as possibly returned, so equal content gets `SequenceRequired`. So do the records of a log that lacks a locked header.

**Not chosen.** Taking a lock whose blob is not retrievable for unreturned: a failed retrieval does not prove that no quorum voted.

**Cost.** After a lost, copied or torn log, the retry of a pending state needs its sequence.

**Tests.** `a_block_that_a_backup_lists_as_unreturned_needs_a_sequence`, `a_block_that_equals_a_lock_of_a_lost_log_needs_a_sequence`.

**What remains.** A snapshot rollback to the middle of a post cannot be decided: see [guessed-retries.md](guessed-retries.md).
