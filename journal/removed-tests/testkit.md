# Removed and changed tests: the test kit

| Test or check | Reason | What covers its scenario |
|---|---|---|
| The four `known_issue_in_one_round_trip_*` | That mode is gone | The same faults with an interrupted `Prepare`, at both ends of `fast_quorum`: `a_prepared_intent_*`. Beside a silent validator, a `fast_quorum` of q still waits: `with_a_fast_quorum_a_takeover_beside_*` |
| `a_lost_header_on_one_validator_is_replaced_or_finished` | A signed header is always finished | `a_lost_header_on_one_validator_is_finished`, `a_prepared_intent_on_one_validator_is_dropped` |
| The variants without an intent of `a_chain_continues_after_two_interrupted_failovers` and `*_to_a_slower_clock` | Every header has an intent | Their variants with an interrupted `Prepare` |
| The fence in `a_validator_votes_again_once_its_clock_is_corrected` | Fences are gone | The same clock error, which now leaves a round that is hours ahead |
| `a_denial_of_the_next_sequence_does_not_block_a_completion` | Denials are gone | `a_mark_and_a_replacement_of_the_next_sequence_do_not_block_a_completion` |
| `a_denial_waits_for_the_certificate_of_its_predecessor` | Likewise. A mark brings its head, and does not wait | `a_mark_needs_the_certificate_of_its_predecessor` |
| `p3_allows_a_second_header_only_as_a_valid_replacement_after_a_lost_log` | The history checker now allows no second signed header at all | `p3_allows_a_second_intent_and_no_second_signature` |
| `lost_directories_without_intents_*` | That mode is gone | `lost_directories_with_a_fast_quorum_*`. It asserts the `fast_quorum` of the intents, instead of a replacement |
| The crash modes `stale_log` and `missing_log`, and the simulation's torn, stale and lost logs | There is no log | `stale_writer` and `read_only_files`. Every simulated writer starts from nothing, and some run beside their successors |
| The lock-out in the crash mode `two_processes` | A directory has no lock | The second process must post while the first one does |
| The checks `P3_false_denial` and `vote_despite_fence` | Denials and fences are gone | `P3_false_promise`, `answer_to_stale_round` and `forgotten_intent` |
| The chain attacks `DeniedChain` and `ReplayedDenials` | Likewise | `DroppedChain` and `ReplayedMark` |

Three assertions changed:

- `a_healthy_network_neither_polls_nor_completes` expects 30 certifiable subjects for each app instead of 50, since a `Prepare` is no vote for a blob.
- `a_restarted_validator_rejoins_a_full_pipeline` expects one vote for each state instead of two, for the same reason, and runs at both ends of `fast_quorum`.
- `the_wait_for_peers_adds_little_traffic` allowed twice the usual bytes, most of which went to the answers to its polls. Each grew from 9 to 13 bytes. It now allows one poll a second for each peer, and
  a quarter more than the usual bytes besides them. The old limit left 27% at the same poll rate.
- `an_app_with_accomplices_gets_no_more_than_its_quota_completed` gave the accomplices a second grant with the same serial number, and relied on each validator keeping its first. Ties now go by hash.
  The limited grant has the higher number, and the accomplices replace it in the completions that they receive. The attack and the limits are unchanged.

## The simulated app's repeated posts

Seeds 485 and 1296 failed `P4_no_progress` in a [stated wait](../../docs/fault-model.md#what-still-waits): a lowered `fast_quorum` beside a liar that discards its fragments. The simulated app then posts the block that
`PendingUnrecoverable` names, and its successors. It stopped at the first successor that needs no bytes, in both seeds one that it had posted in two calls, so it never supplied a later one that did.
It now skips such a successor. The condition for each block (`may_need_bytes`), the 15 s and the seeds are unchanged, and the app still posts nothing unless the named block meets that condition.
