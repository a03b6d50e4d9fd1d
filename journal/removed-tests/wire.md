# Removed tests: transport, command line and promise check

| Test | Reason | What covers its scenario |
|---|---|---|
| `synchronize_makes_equal_content_a_new_state_after_a_lost_log` | `certda synchronize` leaves no record for a later process, so equal content still needs a sequence after it | `equal_content_without_a_sequence_names_the_options_for_a_retry_and_a_new_state` |
| `processes_that_share_an_app_directory_never_fork_its_chain` | It expected the directory's lock to refuse all but one process | `concurrent_posts_of_one_app_each_get_one_state`: the processes now preempt each other, and each block must end at exactly one sequence |
| The response with invalid flags in `oversized_empty_and_malformed_responses_are_invalid` | A response's header has no flags | `unknown_flags_or_an_unknown_class_close_the_connection`, for requests |
| The section `frames` of `wire.json` | The header changed | `request_headers` and `response_frames` |
| The promise check's deletion of an app directory after a kill | A writer stores nothing there | The same kills, followed by a restart or by a failover to a running standby |
