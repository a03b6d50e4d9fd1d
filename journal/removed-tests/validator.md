# Tests removed from the validator and from core's signatures

| Test or case | Why | What covers it now |
|---|---|---|
| The cases `denials_not_older`, `denials_backdated`, `denials_of_other_sequence`, `denials_of_other_app`, `denials_of_other_network`, `too_few_denials` and `votes_as_denials` of `proposals.json`, and its `denial_message` | Nobody signs or checks a denial | `stored_replacement`: a stored one stays valid by the app's signature |
| The cases `denials_removed` and `denials_added` | Renamed | `replacement_as_original`, `original_as_replacement`, `original_as_stored_replacement` |
| `a_promise_and_an_acceptance_wait_for_their_sync_and_survive_a_checkpoint` | The requests changed. A stale round now gets `StaleRound`, not a promise | `each_answer_waits_for_its_sync_and_survives_a_checkpoint`, for all four requests |
| The altered intent of `a_round_or_intent_without_the_signature_of_its_app_is_refused` | A validator no longer checks an intent's signature on arrival | `an_intent_with_an_invalid_signature_is_neither_completed_nor_adopted_and_delays_no_peer`. The other cases are in `a_round_or_mark_without_the_signature_of_its_app_is_refused` |
| `rounds_are_limited_to_a_multiple_of_the_request_quota` | The limit is [200 a second higher](../cheap-intents.md#what-a-takeover-costs) | `rounds_are_limited` |
