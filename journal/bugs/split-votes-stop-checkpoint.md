# One app's split votes stopped the checkpoint of every stream of all apps

**Found by** the [check of the promises at nominal load](../promise-check-nominal-load.md#the-reports). A follower that reconnected once a minute never caught up.

**Cause.** The event id was one time, which could not pass any app's lock. Four other things held it back in the same way: one suspended app, a state that the follower could not read,
an old head that no quorum confirmed, and a busy app that always had a next batch. A connection shorter than 5 s got no checkpoint at all.

**Fix.** The id has an [earlier time for each such app](../streams.md#resuming-a-stream-of-all-apps). The first checkpoints come after 0.1 s, at doubling intervals. An id of 0.3.0 is one without exceptions.

**Cost.** `HeadChanges` has a new field, with 48 bytes for each app with an old lock. An id can be 7.5 KB long, so one with exceptions is sent only when it changes.
The SDK's `StateEvent::Checkpoint` holds a `Checkpoint` instead of a `Timestamp`. The common time is the lowest of the current validators' instead of the q-th highest, which is up to 30 s earlier.

**Limit.** If more than 128 apps leave a lasting lock during the life of one stream, its time stops, and a new stream with a later `since` is needed. A validator dates the locks that it finds at
its start as new, so restarts of more than f validators also bring older locks into the streams that span them.
On processes, beside 140 such apps, a resumed stream repeated all 150 states of an honest one. `known_issue_lasting_locks_of_many_apps_*` shows it.

**Tests.** `split_votes_do_not_stop_the_checkpoint_of_all_apps`, `an_app_is_an_exception_only_if_more_than_f_validators_have_votes_after_the_start`, `connections_of_a_second_advance_the_checkpoint`,
`the_checkpoint_advances_for_an_app_whose_follower_is_always_behind`, `an_old_head_that_no_quorum_confirms_blocks_no_other_app_of_a_stream`.
