# A stream delivered expired states as ordinary ones

**Found by** an independent check of recorded requests, on 0.3.0. A follower that resumed at an idle app's head got that state 75 s after its retention, and then 410 for its block.
A follower from sequence 0 got the same state as `expired`. Others got several consecutive `expired` events.

**Cause.** The stream made an event of every certificate that it could read. Validators keep a head for ever and other states until their deletion, and the subscription keeps recent ones in memory.

**Fix.** A batch ends before the first state that is not known to be unexpired. If that is the first, the stream finds the end of the expired states as an audit does:
by the validators' time, and after a quorum has been asked for renewals. One event covers both the deleted states and the expired ones that are still stored.

**Cost.** With a finite retention, a reader's first event needs the time of a quorum. A gateway takes that at its start. An expired range costs a quorum read. Unexpired states cost nothing more.

**Tests.** `expired_states_that_are_still_stored_become_one_event_by_the_validators_time`, `a_renewed_state_between_expired_ones_is_delivered`.
