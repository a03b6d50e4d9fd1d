# A completer whose clock was ahead kept undecided blobs

**Found by** an independent test of the operator's procedures, with a retention. One validator's clock was a day ahead for 15 s, while states without certificates were overdue.
It reported `undecided blobs: 5` long after the correction, and a peer's disk replacement took 74 s instead of 18.

**Cause.** A completer took its own clock as the timestamp, and was the only one to vote at it. No certificate covers that vote, and its vote window had not closed, so it was never settled.

**Fix.** Completions and proofs take the agreed time if that contradicts the own clock. A validator may not know it yet after a start, so a vote that is ahead is also settled:
once too few validators hold the blob, a whole vote window after the vote by the monotonic clock.

**Cost.** After a step of all clocks, completions fail until the agreed time has followed.

**Tests.** `a_completer_with_a_fast_clock_promises_nothing_from_that_time`, `a_failed_upload_from_clocks_that_were_ahead_is_settled`.
