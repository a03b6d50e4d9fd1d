# Removed tests: gateway

| Test | Reason | What covers its scenario |
|---|---|---|
| The three tests of `sequence_order.rs` | The writer alone orders states | `sequences.rs`, `later_sequences_leave_the_budget_to_the_earlier_one` |
| The three tests of `synchronization_limit.rs`, with `known_issue_pending_blocks_at_a_long_round_trip_*`, and `a_start_synchronizes_128_apps_concurrently` | A start synchronizes nothing | `a_start_a_read_a_blob_and_a_refused_write_take_no_round`, `a_gateway_serves_more_apps_than_it_has_descriptors` |
| `a_body_that_waits_for_its_share_causes_an_eviction`, `a_full_share_of_small_bodies_causes_an_eviction` | The writer caches no blob | `a_state_post_needs_no_memory_for_a_blob_that_a_quorum_holds` |
| `a_state_post_reserves_the_size_of_its_blob` | A state post holds no blob | The same |
| `a_state_after_a_gap_leaves_a_half_full_share_to_the_missing_blob` | A waiting state holds no memory, so it is not refused | `states_after_a_gap_leave_the_share_to_the_missing_blob` |
| `an_unread_log_reserves_more_than_the_blob_limit`, `small_logs_occupy_the_write_budget_only_with_their_pending_blocks` | There is no log | `a_takeover_keeps_to_the_write_budget`, which now reads both budgets' metrics, since a retrieved block is freed before its proposal |
| `the_retrieved_blobs_of_logged_state_posts_occupy_the_write_budget` | There is no log | `a_takeover_finishes_state_posts_whose_blobs_exceed_the_write_budget` |
| `slow_large_uploads_delay_no_small_blocks_of_an_added_app_with_a_large_log` | There is no log | `slow_large_uploads_delay_no_small_blocks_of_an_added_app_with_pending_blocks` |
| `a_block_without_a_quorum_occupies_the_budget_until_the_gateway_has_finished_it` | A failed block is forgotten | `a_block_without_a_quorum_frees_its_memory_and_its_retry_succeeds` |
| `a_restart_after_a_crash_finishes_the_pending_write`, `a_restart_during_an_outage_finishes_*` | Only a request takes a round | `a_retry_after_a_crash_*`, `after_a_restart_during_an_outage_*` |
| `a_log_write_past_the_file_size_limit_fails_only_that_write` | There is no log | `a_standby_with_only_the_key_and_the_grant_*` writes under a file size limit of 0 |
| `only_a_token_file_that_is_missing_since_the_start_counts_as_none` | A missing file never counts as `none` | `an_apps_token_authorizes_only_that_app_*` |
| `known_issue_a_gateway_that_starts_during_a_copy_opens_the_app` | Fixed | The fourth case of `an_app_whose_copy_pauses_before_its_token_file_is_never_open` |
| The locked directory in `refuses_to_start_with_unsafe_or_unusable_options` | There is no lock | `failover.rs` |
