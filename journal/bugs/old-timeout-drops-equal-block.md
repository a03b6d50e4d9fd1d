# An old timeout made the writer drop an equal block

Found by an independent test of [retry-without-sequence.md](retry-without-sequence.md), whose fix caused it.

**Symptom.** A `post` without a sequence timed out, and the app saw its state with `certda head`. Twenty states later, an equal new block got the old certificate.

**Cause.** The record of an unreturned state lasted until a retry or `synchronize()`, which the command line lacks.

**Fix.** The record becomes ambiguous when a later state is returned that was posted with a sequence, or first posted by a later process. Equal content then gets
`SequenceRequired`. The change is synced before that later call returns. Removing the record instead would certify a late retry twice.

**Cost.** A retry that follows both a restart and a new post needs its sequence. A call with a sequence takes a second sync if it changes such a record.

This fix missed later posts of the same process, and retried ones. [guessed-retries.md](guessed-retries.md) replaced it.

**Test.** `an_unreturned_block_needs_a_sequence_once_the_app_has_skipped_its_retry`.
