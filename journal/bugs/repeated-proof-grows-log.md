# A repeated proof grows the log (open)

**Cause.** A proposer withholds a proof's certificate, and asks for a vote at a later timestamp. Each vote appends a promise from that timestamp (S2),
which is under 100 bytes without a retention. Only the peer's rate limit bounds the repetitions.

**Attempt.** The voter appended nothing if its recorded vote already kept the proof's blob for as long. Without a retention the log stopped growing,
but the stored promise was then older than the vote. `a_download_that_outlasts_the_vote_window_serves_later_proposals` and
`a_repeated_invalid_encoding_adds_a_promise_and_no_fragment` check that timestamp, and failed.

An amendment can also introduce a retention, and an older promise would then expire before a hidden certificate with the vote.

With a retention the attempt changes nothing, because a later vote needs a longer promise. Refusing the vote would also refuse a correct proposer's retry.

**Test.** `known_issue_a_repeated_invalid_encoding_grows_the_log`.
