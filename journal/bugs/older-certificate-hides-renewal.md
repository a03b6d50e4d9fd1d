# An older certificate made a renewed state look expired

**Found by** a review of the auditor, and reproduced with scripted validators.

**Symptom.** A state was certified again at a later timestamp, and one validator served its first certificate. The search for the initial gap passed over that state,
so `--from oldest` would skip a retained block and exit with 0. If its blob was unavailable, a replay and `get_block` reported it as expired.
With honest validators, `--from oldest` exited with 0 without a block that was retained at its start, if a successor had an earlier timestamp and both were deleted.

**Cause.** Any valid certificate was taken for the state's latest. And the replay judged each range again by its own certificate, whatever the search had found.

**Fix.** Before the search or a read of a certified blob concludes that a state has expired, it takes the latest timestamp from a quorum's answers.
The search's result bounds the initial gap. So with `--from oldest`, a search that fails gives exit code 3, and a follower repeats it.

**Cost.** The search reads the states that have expired and are still stored from q more validators. A state whose blob has expired costs q more requests.
`Auditor::skip_expired_states` returns a `Result`.

**Tests.** `an_older_certificate_does_not_extend_the_initial_gap_over_a_renewed_state`, `an_older_certificate_does_not_make_a_renewed_block_expired`,
`from_oldest_accepts_no_retained_block_before_an_expired_one`. Without the fix, the last one failed in one of two runs.
