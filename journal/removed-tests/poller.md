# Tests that changed with the pool's poller

| Test | Change | Reason |
|---|---|---|
| `only_an_app_that_proposes_often_defers_its_certificates` | Replaced by `one_block_at_a_time_is_never_deferred` and `a_busy_pool_defers_frames_for_a_bounded_time` in `poll_schedule.rs` | The pool now decides, for all of its apps |
| `deferred_notifications_keep_their_order_*`, `a_notification_reaches_each_listed_validator_*` | They make the pool busy instead of passing a flag | Likewise |
| `exhausted_descriptors_evict_one_idle_connection` | The client's pool is created before the descriptors run out | A pool has three of its own. The server still has none |
