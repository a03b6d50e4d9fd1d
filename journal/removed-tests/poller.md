# Tests that changed with the pool's poller

| Test | Change | Reason |
|---|---|---|
| `only_an_app_that_proposes_often_defers_its_certificates` | Replaced by `one_block_at_a_time_is_never_deferred` and `a_busy_pool_defers_frames_for_a_bounded_time` in `poll_schedule.rs` | The pool now decides, for all of its apps |
| `deferred_notifications_keep_their_order_*`, `a_notification_reaches_each_listed_validator_*` | They make the pool busy instead of passing a flag | Likewise |
| `exhausted_descriptors_evict_one_idle_connection` | The client's pool is created before the descriptors run out | A pool has three of its own. The server still has none |
| `a_block_waits_for_the_last_validator_only_if_*` | Now `a_confirmation_waits_only_for_*`. A validator that is 50 ms slower causes a confirmation, at the same latency | A wait of a whole round trip made the p99 four round trips |
| `consecutive_proposals_do_not_wait_*`, `a_clock_that_only_one_member_*` | They expect 48 ms instead of 96, and 12 instead of 37 | The wait no longer lasts at least 25 ms |
