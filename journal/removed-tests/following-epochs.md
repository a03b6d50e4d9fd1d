# Tests changed when clients began to follow epochs

| Test | Change | Why |
|---|---|---|
| `gateway::alt_da::a_commitment_of_a_later_epoch_gets_no_verdict` | Renamed to `..._gets_a_verdict_only_from_a_current_quorum`. It expects 418 while a quorum answers in the earlier epoch, and 503 without one | A batcher could stall every rollup node for good with one commitment that names epoch 60,000. H4 makes the verdict safe: see [following-epochs.md](../following-epochs.md) |
| `command_line::epochs::verify_accepts_the_certificates_of_every_epoch_in_the_network_file` | A certificate of an unknown epoch gives exit code 3 instead of 5 | 5 means invalid, and a script would discard a valid certificate |

## Unused rules of `certda-core`

No program called `select_head`, `confirm_head`, `confirm_stored`, `confirm_ancestor` or `confirm_invalid_encoding`. They went with the [rule for an old certificate's times](../old-certificate-times.md), and so did their four unit tests.

| Removed test | The test of the code that runs, in `certda-client/tests/reads/epochs.rs` |
|---|---|
| `an_old_head_needs_more_than_f_reports_and_otherwise_its_answers_do_not_count` | `leaked_keys_forge_no_head_and_no_later_state`, `an_answer_with_an_unconfirmed_head_does_not_count` |
| `stored_copies_confirm_an_old_certificate_but_move_no_head` | `leaked_keys_forge_no_state_and_no_timestamp_below_the_head`. The second half was never the running rule |
| `an_old_state_is_confirmed_by_the_hashes_from_an_accepted_one` | Hashes no longer confirm a state: `leaked_keys_forge_no_timestamp_inside_a_replayed_range` |
| `an_old_verdict_on_an_encoding_is_confirmed_only_by_its_own_proof` | `an_old_invalid_encoding_is_confirmed_by_its_proof`, `leaked_keys_make_no_blob_an_invalid_encoding_and_add_none_to_an_audit` |
