# Tests removed from the model check

All were in `crates/certda-core/tests/model_check`. `intents/` and `replacement/` had writers of their own, with denials and without marks. `takeover/` runs the product's.
Its states are more numerous, so the scenarios marked "ignored" are exhaustive only with `--ignored`; by default, random runs cover their bounds. Restarts were unlimited, and are now two at most.

| Test | Why | What covers it now |
|---|---|---|
| `three_crashes_beside_a_liar_and_restarts` | Its writer is gone | `three_writers_beside_a_liar`, `restarts_beside_a_liar`. Ignored: `four_writers_of_states_beside_a_liar`, `three_writers_beside_a_liar_and_each_fault` |
| `two_crashes_beside_a_liar_and_three_wipes` | Likewise | `three_wipes_beside_a_liar`. Ignored: `three_writers_beside_a_liar_and_each_fault` |
| `a_chain_beside_a_liar_and_a_wipe` | Likewise | `a_chain_of_states_across_the_end_of_the_replacements`, and the ignored test of the same name |
| `a_chain_through_two_crashes_beside_a_liar` (ignored) | Likewise | Random runs only |
| `five_and_seven_validators_beside_liars_and_a_wipe` | Likewise | The test of the same name |
| `a_header_without_an_intent_is_finished_or_replaced_*` | Only an earlier release signs one | `a_stored_header_without_an_intent_is_finished_or_replaced`. Ignored: `two_writers_after_an_upgrade`, `a_stored_replacement_beside_restarts` |
| `a_header_without_an_intent_leaves_its_replacement_to_a_liar` | Likewise | `known_issue_a_replacement_needs_the_vote_of_a_liar` |
| `a_lost_chain_is_finished_or_replaced` | No denials | Random runs with an expired chain, and with a stored chain of locks |
| `a_lost_header_among_seven_validators_is_finished_or_replaced` | No denials | Ignored: `seven_validators_with_two_liars_or_a_lost_blob` |
| `a_second_loss_*` (three tests) | A replacement's blob is always stored first | The stored replacements above. Ignored: `a_lost_blob_with_three_writers_or_late_promises` |
| `one_loss_can_block_a_committee_other_than_3f_plus_1` | It expected a blocked chain after a write in one round trip | `five_validators_that_all_answer_finish_or_drop_every_header` expects progress |
| `a_denial_fences_every_signature_up_to_its_timestamp` | No denials | `a_stored_fence_refuses_*` |
| `a_denial_needs_a_current_timestamp_and_an_uncertified_sequence` | No denials | `a_mark_needs_its_head_and_discards_the_intents_of_lower_rounds` |
| `denials_override_only_restart_locks` | No denials | `a_replacement_overrides_only_restart_locks` |
| The invariant of `chains/` that a signer denies no certified sequence | No denials | A signer accepts no intent for a rival |

The mutations `denial-below-head`, `denial-despite-loss-lock`, `denials-override-*` and `replacement-without-denials` became `intent-below-head`, `intent-despite-loss-lock`,
`replacement-overrides-*` and `no-replacement-range`. `fence-not-stored` is gone, since no fence is written.
