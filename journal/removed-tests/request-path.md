# Tests removed with the commit interval and the signing queue

| Test | Reason | Replacement |
|---|---|---|
| `shared_commits_start_an_interval_apart_until_the_log_is_idle` | It tested the fixed interval of 2 ms | `many_apps_share_commits_on_busy_cpus_until_the_log_is_idle`, `many_apps_never_wait_on_idle_cpus`, `requests_that_arrive_during_a_commit_share_the_next_one` |
| `long_commit_interval_is_refused` | The setting has no effect | `the_commit_interval_of_earlier_releases_is_accepted` |
| `full_batches_are_signed_at_once_and_the_rest_at_the_deadline`, `a_vote_waits_for_no_other_request_even_after_a_cancelled_one` | Requests no longer sign for each other: the commit task does | `every_vote_of_full_and_partial_batches_is_for_its_own_request` |
