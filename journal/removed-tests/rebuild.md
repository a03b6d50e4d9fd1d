# Tests that the [rebuild](../rebuild.md) changed

| Test | Change | Why |
|---|---|---|
| `known_issue_a_refill_of_large_blobs_beside_slow_votes_*` | An ordinary test, with three times the limit | Fixed |
| `the_length_follows_the_latest_blob_sizes` | Replaced by `batches_follow_the_latest_blob_sizes_only_while_they_are_prompt` | The window now sets the length |
| `the_preferred_repairer_holds_fragment_zero` | Replaced by `a_round_of_time_slots_prefers_every_validator_once` | The timestamp selects the repairer |
| `spreads_blobs_and_avoids_a_failed_repairer_until_its_suspension_ends` | Takes 2,000 timestamps instead of blob ids, with the same limits | The same |
| The `repair-flood` validator | Sends every peer all its recent blobs. Before, every second request had only that peer's | A repairer no longer refuses a blob that it is no candidate for, so every request now causes work |
