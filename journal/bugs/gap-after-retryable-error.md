# Pipelined calls got `SequenceGap` when their predecessor got a retryable error

Found by an independent test of the SDK.

**Symptom.** In an outage of 20 s, sequence 5 got `Overloaded`. In the same millisecond, sequences 6 to 18 got the final `SequenceGap`, and the app's
retry loops ended.

**Cause.** The 2 s before a gap counted from a call's arrival, which was long past, and the writer did not remember why the predecessor had left.

**Fix.** The writer records each sequence whose post is in progress, or ended in the last 30 s with a retryable error or a dropped future. A call that
waits for such a sequence gets the retryable `Overloaded`. The gateway reports its own 408, 429 and broken uploads to the same record, through `announce_post`.

| Option | Why not |
|---|---|
| Count the 2 s from the predecessor's failure | A backoff above 2 s still gives a final error |
| Let the successors wait for the retry | In a gateway they hold the memory that the retry needs |

**Cost.** An app that abandons a sequence after a retryable error sees the gap after 30 s.

**Tests.** `pipelined_retries_in_an_outage_get_no_gap`, `a_dropped_call_that_is_not_retried_is_a_gap_after_30_seconds`,
`a_write_is_a_gap_only_if_no_retry_of_its_predecessor_is_expected`.
