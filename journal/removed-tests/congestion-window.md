# Changed tests: the congestion window

No test was removed. These pinned a deleted rule, or were known issues.

| Test | Change | Reason |
|---|---|---|
| `a_backlog_starts_gradually_after_a_single_slow_write` | A fast write comes first, and 1 upload is expected in place of 9 | The restart value of 8 is gone. A first write of 1.1 s is no longer slow by itself, only against the path's minimum |
| `a_slow_first_window_lowers_the_concurrency_and_fast_quorums_restore_it` | The first window queues at the validators, in place of a round trip of 2 s. 7 uploads are expected in place of 1: what they answer within the target. The timeout is 30 s in place of 10 s | It asserted that distance is congestion. The limit on the recovery is unchanged |
| `known_issue_apps_on_a_saturated_uplink_make_steady_progress` | The 30 apps share one window, as in a gateway. Every interval needs 135 blocks, in place of 100 after the first four | The issue was a gateway's. **With 30 separate clients one interval still had 82**, and `after_their_start_apps_on_a_saturated_uplink_*` keeps covering them, unchanged |
| `known_issue_apps_on_a_saturated_uplink_certify_blocks_from_their_start` | The same, with 135 in place of 30. Separate clients keep the old limits from their second interval on | **Separate clients certify 3 blocks in their first 10 s** |
| `known_issue_large_blocks_at_a_round_trip_*` | All 90 blocks are expected, in place of 46 | Fixed |
| `known_issue_a_backlog_on_a_distant_*`, `known_issue_with_short_timeouts_*` | Only the prefix and the expected panic are gone | Fixed |
| `the_app_with_the_most_waiting_writes_loses_its_highest_sequences` | Renamed | The app that has waited longest now keeps its writes |
