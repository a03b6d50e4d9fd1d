# A write waited 15 s behind a preempted block

**Found by** the promise check, whose app retries a window only once all its requests have ended.

**Cause.** A retryable error of a post also ends the calls that wait for its sequence, so that their retries arrive together. A post that found another writer's mark skipped that step, and its successors waited for its retry, up to half of the timeout.

**Fix.** Both paths share `Calls::fail_call`.

**What remains, by design.** A request that arrives after its predecessor has failed still waits for that retry. So does one that arrived after the writer's round was last accepted, if its predecessor is preempted in flight:
the other writer may have filled the sequence. An app that retries at its first failure waits in neither case.

**Test.** `a_call_that_waits_behind_a_preempted_post_is_refused_with_it`.
