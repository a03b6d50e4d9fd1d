# Tests removed from the stored formats

| Test | Why | What covers it now |
|---|---|---|
| `the_write_ahead_log_holds_the_last_proposal_and_its_certificate`, `the_logs_of_versions_2_and_3_hold_the_last_proposal_with_its_block` | Only a log's blocks and its head's sequence are read | `a_log_of_each_version_supplies_its_last_block_until_that_is_certified`, on the same fixtures |
| `a_writer_reads_both_files_of_the_write_ahead_log` | Another app's log is no error: its bytes match no header's blob id | The same test reads each file alone. `a_log_of_release_*` fails if a writer ignores the log |
| The ignored writers of `files-v1`, `log-v3` and `store-v3` | This build cannot write those versions | The fixtures stay, and so do the tests that open them |
| The fuzz target's round trip of a log record | There is no encoder | It checks that no input panics or yields more bytes than it has, and that a torn record yields none |

## Changed with the store's maintenance

| Test | Change | Why |
|---|---|---|
| `the_backlog_is_bounded_until_a_commit_and_a_checkpoint` | Expects 60,000 records for each commit and 240,000 for a checkpoint | The one limit of 60,000 became these two |
| `a_relocation_leaves_half_of_the_backlog_to_votes` | Commits 120,000 records, not 30,000 | That is half of the new backlog |
| `expiry_empties_the_lists_and_the_index` | Expects four entries, not five | An app with fewer than 64 expired states needs no state floor |
