# An equal post in flight made a retry double its block

Found by an independent test of the SDK.

**Symptom.** An idle chain posted two equal blocks without sequences during an outage. The first call timed out, the app posted
another block, and then retried the first. The retry became a fourth state, with an outdated root and no error.

**Cause.** The return of any state removed the skipped records with equal content, since the app had "chosen" between them. The
second call had chosen nothing: it had no sequence, and arrived before the first one ended.

**Fix.** Only a call that passes a sequence removes such a record, and only if the record's call had ended before it arrived.
The retry now gets `SequenceRequired`.

**Test.** `an_equal_post_in_flight_does_not_resolve_a_skipped_retry`, which failed with the state at sequence 4.
