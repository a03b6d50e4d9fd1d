# A post without a sequence guessed whether it was a retry

Found by an independent test of the command line, after two rounds of fixes that each added a case.

**Symptoms.**

1. X timed out. Y timed out, and its retry succeeded. A new block equal to X got X's certificate, and was dropped. Within one process, any later post did the same.
2. A post was killed while `flush` waited for a paused validator. Its repeat was certified again.
3. After a lost log, the retry of a state below the head was certified again.

**Cause.** The writer inferred the app's intent from which process had posted a later state, and how. `flush` logged the return before its wait. A missing record counted as a new block.

**Rule.** Equal content is a retry if the state was certainly never returned, and the app has not continued its chain instead. It is a new state if each equal state was certainly returned or
reported. All else is `SequenceRequired`.

- The earlier documents made equal content a retry until a new state followed the certified first attempt, and a new state afterwards. An app with a late retry and an app that relied on
  that rule make the same calls, so the second half is now an error. A retry that is already queued still matches. It is matched before admission, or `Overloaded` would send it to the end of the queue.
- A call that arrived before an equal one ended is not its retry.
- `flush` logs the return last.
- Without records, the chain decides. A blob that a quorum denies is in no unexpired state. Otherwise the writer reads the unrecorded headers, if they are at most 1,024. This also serves evicted records.
  `certda synchronize` ends these lookups for the command line.

**Not chosen.** Refusing every post without a sequence after a lost log: it fails the ordinary failover. Taking a post with a sequence for a report of all earlier states: it doubles a late retry.

**Cost.** A retry after a backoff needs its sequence if the app has started other states meanwhile and the first attempt is certified. After a lost log, and until `synchronize()`, calls without a sequence
are prepared one retrieval at a time. `flush` no longer overlaps its sync with its wait.

**What no writer can decide.** In each pair of histories, the log, the validators and the next call are the same, and the correct results differ.

| First history | Second history | Result |
|---|---|---|
| A crash in mid-post, a certificate, and the retry | A snapshot in mid-post, a certificate that is returned, a rollback of the disk, and an equal new block | A retry. An error would fail every retry after a crash. Only a record of each return on a quorum, a further round trip and message, would separate them |
| A post exits with 0, and an equal new block follows | It is killed between its last log write and its exit, and is repeated | A new state. Any later write has the same interval after it. The killed post had printed its certificate |
| A timeout, and the retry | A timeout, a read that shows the state, and an equal new block | A retry. The second app calls `synchronize()` |
| A lost log, and a new block | A lost log, and the retry of a state that has expired below the head | A new state |

**Tests.** `retry_histories.rs` runs 1,170 histories of up to three events (posts, dropped posts, `synchronize()`, restarts with and without `flush`, lost and rolled-back logs) against an oracle.
`the_repeat_of_a_post_that_was_killed_during_its_flush_needs_a_sequence`, `a_retry_of_a_state_below_the_head_needs_a_sequence_after_a_lost_log`.
The first pair is `known_issue_a_snapshot_rollback_to_a_post_in_flight_drops_an_equal_block`.
