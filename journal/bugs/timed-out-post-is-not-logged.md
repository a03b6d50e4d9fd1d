# A post that timed out was not in the log

Found by an independent test of the clients.

**Symptom.** Block A was posted without a quorum, and exited with 3. After the outage, block B took A's sequence. The documents said that the next post finishes A first.

**Cause.** A header is logged only after a quorum has confirmed its predecessor. The documents described only a post that gets that far.

**Why no writer can keep that promise.**

- Exit code 3 also ends a post whose log write fails or times out, or whose directory another process has locked. Nothing can be stored then.
- An app can time out any number of posts in an outage, and a log holds one window. Accepting all of them needs unbounded storage.
- A writer without a quorum cannot know that its log is current. If it logs A after the logged head, and another copy of the app has used that sequence, it must drop A, or append it
  to a state that A's root does not follow. If that copy posted A itself, appending certifies it twice.

**Not chosen.** Logging the first window's posts without a view, and dropping them if the head has moved. A would appear more often, but the caller could still conclude nothing from
exit code 3, and would have to retry exactly as now.

**Result.** The code is unchanged, and the documents say that the state may never appear. A retry puts it in the chain once in either case.

**Test.** `known_issue_a_post_that_found_no_quorum_is_finished_by_the_next_one`.
