# A correct post got `Preempted`, and a stale one did not

**Found by** CI, where `synchronize_drops_a_block_that_is_uploading_to_another_gateway` failed in 1 of 160 runs, and by an independent test of the protocol.

**Symptoms.**

- A post after its own gateway's `synchronize` got 503 `preempted`.
- A new writer's post after a `synchronize` failed if the first answer took over 1 s.
- After one post from a clock that was a day ahead, every `certda post` on a slow path failed.
- A new writer spared a post from before a `synchronize` whose clock lagged by over 10 s.

**Cause.** A writer had to guess whether another writer's mark was later than a post. It guessed from the post's age at its takeover, and from the other writer's clock.
The age included the writer's own backoff: after one slow answer, that is 8 to 16 times its latency. The CI test's steps fail in that way in virtual time: the other mark is that of the old gateway, which has taken a round only to end its stale upload.

**Fix.** A promise reports how long ago the validator accepted its mark. With the times of the request and the response, each age gives an interval on the writer's monotonic clock,
and f + 1 of them give bounds that a correct validator supports. A post is preempted if it arrived before the lower bound, or over 1 s before the upper one.
Backoffs, uploads and the number of rounds no longer matter. This replaced four cases.

A first version read no wall clock at all, and the simulation's seed 92 showed its cost: an ordinary failover got `Preempted` whenever the responses stalled for seconds. So the round's number
may lower the upper bound, unless the round's nonce shows a `synchronize`. A stale post now escapes only if a clock is wrong by over 10 s, and either the validators have restarted,
or its own request was delayed for over 1 s while a `synchronize` and a further takeover ran.

The age is kept in memory only, because a stored time would change the log's format. If fewer than f + 1 validators know it, the round's number dates the mark, as before.
A preempted post now fails only once its writer's own mark is accepted, so the retry of a new process finds ages.

**What remains.** A post that arrives right after a `synchronize` is preempted if the *responses* then take over 1 s longer than that pause. No rule avoids this: a response that was delayed for 2 s
looks the same as a request that was delayed while a whole `synchronize` ran. The error is retryable, and the retry succeeds.

That test and four siblings then passed 320 runs, 24 at a time, on 32 cores with a load average of about 400.

**Cost.** Up to 9 bytes in `RoundPromise`, and about 300 bytes of memory for each app on a validator. A preempted post waits one more round trip.

**Tests.** In `writes/preconditions.rs`: `a_post_after_its_writers_synchronize_succeeds_after_a_backoff`, `a_new_writers_post_after_a_synchronize_*`, `a_mark_from_a_fast_clock_*`,
`a_prompt_post_is_preempted_by_a_synchronize_on_another_clock`, `a_slow_upload_that_begins_after_*`, `a_mark_without_an_age_*` and `one_false_age_*`.

**Review.** An independent review agreed that one response cannot tell the two cases apart, and so that a path whose responses always take over 1 s has no fix. It refuted the claim for a single slow response.
The validators still know the age, so a writer could ask again before it preempts a post that falls between the two bounds. That is not built, since the retry costs about the same.

It also found the list of escapes too short. A quorum of promises shares only f + 1 validators with the mark's quorum, so one restarted or Byzantine validator can leave fewer than f + 1 ages.
Dating such a mark at the present would close that, at the cost of more false preemptions. The required `previous_state_root` already limits the effect to that of a delayed request.
