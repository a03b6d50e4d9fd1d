# The gateway told a reader to skip a block that was certified afterwards

**Found by** an independent test of the clients.

**Symptom.** After an outage that outlasted the retention, `/blocks/1` gave 410 with `next_sequence: 2`. The app's retry then certified block 1, with a whole retention. `/head` gave 410 too.

**Cause.** The reader reports a locked header whose blob has expired as `Expired`, like a certified state. The gateway then always named a later sequence.

**Fix.** The gateway names a later sequence only if a certificate shows that the requested one has expired. Otherwise it answers 503 `pending`, and so does `/head`.
An independent test of this fix found that ranges of blocks still got 410, and they now follow the same rule.
The SDK still returns `Expired`, which audits use to pass over such a header. `skip_expired_states` never skips it.

**Cost.** A failed lookup of the next sequence is now a retryable error, instead of a 410 with a guess.

**Test.** `a_locked_header_that_outlasts_the_retention_reads_as_pending`.
