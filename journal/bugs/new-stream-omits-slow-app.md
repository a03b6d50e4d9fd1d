# A new stream of all apps omitted the first states of an app with a slow clock

**Found by** an [independent test of streams](../stream-tests.md), which listed it as a limit.

**Cause.** Without `since`, the stream started `clock_allowance` ago by the apps' dates. Validators accept a date that is a whole vote window old.

**Fix.** It starts at the earliest date that a new state can have: `vote_window` and twice `clock_allowance` ago.
A start at each app's present head was rejected, because the event id is one time, and a resumed stream must find the same states from it.

**Cost.** By default a new stream begins with 40 s of earlier states instead of 5 s.

**Test.** `a_new_stream_of_all_apps_has_the_first_state_of_an_app_with_a_slow_clock`.

## A state with two certificates

If `since` lies between the dates of two certificates of one state, a stream may start at that state or after it. Both are right:

1. Each certificate is genuine, so the state has both dates. A completion can add a later one at any time, and an app can hide one. So no reader can know them all, and no rule makes all followers agree.
2. A stream has every state whose certificates are all dated `since` or later, and its descendants.
3. A resumed stream loses nothing by the choice. Its `since` is a checkpoint, and every state with any certificate from before that has been delivered.

A follower that needs an exact start names a sequence.

**Independent review.** Agreed. The search for the first state allows for timestamps that do not ascend, so premise 2 holds. Premise 3 is only as strong as the checkpoint, which then [passed a state](resumed-stream-omits-expired-state.md) that stayed hidden until it had expired.
That omission did not depend on the choice between two certificates.
