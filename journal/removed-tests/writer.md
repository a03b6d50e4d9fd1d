# Tests of the writer that were removed or changed with its log

All are in `crates/certda-client/tests/writes`. `recovery.rs` became `failover.rs`, and `replacement.rs` became `upgrade.rs`. A name that only lost
"lost log", "denial" or "cancellation" is not listed. The scripted validators now start with a mark, so that headers are ordinary and can show an equivocation.

## Removed

| Tests | Reason | Where the scenario is now |
|---|---|---|
| The second run of 134 tests in one round trip | The mode is gone | `upgrade.rs` builds the headers without intents that it leaves |
| `log_format.rs`; `the_log_of_another_network_*`; `a_backlog_shares_log_syncs`; `only_a_call_without_a_sequence_takes_*`; `a_post_that_times_out_in_its_second_sync_*`; `a_block_that_the_log_cannot_hold_*`; `a_failed_sync_*`; `a_torn_log_write_*` | No log is written | The reader of old logs has its own tests and a fuzz target |
| `stale_logs.rs`; `a_snapshot_rollback_of_the_log_*`; `an_appended_record_without_its_magic_*`; `known_issue_without_intents_*`; `a_logged_header_yields_*`; the three tests of unloaded blocks | A damaged or stale log is now the same as no log | `a_successor_finishes_the_signed_headers_*`, `an_unseen_intent_yields_*`, `a_header_that_is_lost_during_the_first_state_*`, `a_block_is_freed_*` |
| `a_torn_write_at_any_point_*` | | `a_kill_at_any_point_of_a_pipeline_*` |
| `flush_records_the_returned_state_*`; `a_block_that_a_backup_lists_*` | Only the process that made a first attempt matches its retry | `only_the_same_writer_finds_a_first_attempt_*`, `retry_histories.rs` |
| Tests with validators or writers of an earlier release, and their three known issues | All processes upgrade together | `headers_without_intents_*`, `a_malformed_request_does_not_count_*` |
| The four tests of an intent beside a rival from one round trip | | `a_stored_intent_with_a_signed_rival_*`, `a_stored_intent_is_finished_unless_*` |
| `a_new_app_asks_for_no_denials`; `a_file_in_the_app_directory_selects_*`; `blobs_get_certificates_while_*`; `a_blob_beyond_4_mib_*` | No denials, no file, and a block's blob gets no votes | `fast_quorum.rs`, `a_block_takes_three_requests_*` |
| Known issues of a failback, a snapshot rollback, an unseen lock, and four requests | Fixed | `a_failback_*`, `a_restart_after_a_retried_post_*`, `an_unseen_lock_takes_no_sequence_*`, `a_block_takes_three_requests_*` |
| `known_issue_a_post_that_found_no_quorum_*` | An unacknowledged block may now never appear, by design | `a_post_that_found_no_quorum_is_a_new_state_*` |

## Changed expectations

| Test | Change |
|---|---|
| Every exact latency | Two round trips if all validators answer, and otherwise the earlier three |
| `f_faulty_validators_add_no_delay_*`; `a_clock_that_only_one_member_*`; `one_late_validator_*` | The first block after a validator goes silent may wait 25 ms for it |
| `a_hundred_blocks_a_second_*` | A blob first shows the writer its silent validator |
| `consecutive_proposals_do_not_wait_*` | With the default `fast_quorum`, each block waits for the two slow validators |
| `a_slow_first_window_*` | Used one round trip. It now counts uploads, and has the limit of its neighbor |
| `known_issue_large_blocks_*` | One validator is down, since two round trips no longer show the issue |
| `a_call_with_an_unknown_outcome_*`; `no_header_is_signed_while_*`; `post_state_retrieves_nothing_when_*`; `a_pending_state_*_after_its_blob_has_expired` | A block without a quorum may be dropped |
| `a_restart_finishes_a_proposal_*`; `retries_after_a_crash_with_a_full_window_*` | The retries pass their sequences |
| `a_running_writer_that_another_one_overtook_*` | A call without a sequence continues after the other writer's states, instead of getting `Conflict` |
| `a_blob_that_expires_while_its_header_waits_*` | Waited for a slow log. It now waits for a lost intent, and expects every signed header to be finished |
| `post_state_sends_missing_fragments_*`; `waiting_state_posts_hold_*` | There is no cache: a needed fragment is always retrieved, and a waiting post holds nothing |
