# Tests removed from the stored formats

| Test | Why | What covers it now |
|---|---|---|
| `the_write_ahead_log_holds_the_last_proposal_and_its_certificate`, `the_logs_of_versions_2_and_3_hold_the_last_proposal_with_its_block` | Only a log's blocks and its head's sequence are read | `a_log_of_each_version_supplies_its_last_block_until_that_is_certified`, on the same fixtures |
| `a_writer_reads_both_files_of_the_write_ahead_log` | Another app's log is no error: its bytes match no header's blob id | The same test reads each file alone. `a_log_of_release_*` fails if a writer ignores the log |
| The ignored writers of `files-v1`, `log-v3` and `store-v3` | This build cannot write those versions | The fixtures stay, and so do the tests that open them |
| The fuzz target's round trip of a log record | There is no encoder | It checks that no input panics or yields more bytes than it has, and that a torn record yields none |
