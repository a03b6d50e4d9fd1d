# A reposted block revived its lost successor

Found by reading the [fix of `synchronize()`](synchronize-omits-minority-intent.md).

**Symptom.** A lost host left the intents for X and Y on one validator. `synchronize()` returned 1, and the app posted X there again. A later writer with another quorum
certified Y at 2, and its own block after it.

**Cause.** The no-op covered one sequence, and the new intent for X overwrote it. Y's intent then followed the head again.

**Fix.** The no-op is a cancellation of all lower rounds' intents from the next sequence on. It is stored 127 sequences higher, at the end of the validators' window. A writer's
window of 64 reaches that sequence only when the head covers every cancelled intent. Validators are unchanged.

| Option | Why not |
|---|---|
| A no-op at each of 64 sequences | The limit on intents is four times the request quota, so a small app's `synchronize()` would wait for seconds |
| Discard an intent whose round is below its predecessor's | A writer that dies while it takes over a window leaves that order, with signed headers |
| A field in the round | A validator keeps only the highest round, which may be a dead writer's that lacks it |

**Cost.** No more requests. A validator accepts a cancellation only once it has the head.

**Limit.** Nothing was cancelled beside a visible intent whose blob had expired. [That is fixed](expired-intent-prevents-cancellation.md).

**Tests.** `reposting_lost_blocks_after_synchronize_revives_no_successor`, which fails without the fix, and `a_window_that_is_signed_after_a_cancellation_is_finished`.
