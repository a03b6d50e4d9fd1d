# Changing a test without weakening it

## Problem

A fix often has to change an existing test or check, and its author is the worst judge of whether the new one is as strict.
So each [independent review](independent-reviews.md) from the second on, except the third, gave a verdict on every such change. Several had been
weakened, and later tables say which were restored.

## Review 2

| Change | Verdict |
|---|---|
| `the_scrub_checks_merkle_proofs` (8c93cfb) | Confirmed, and stricter. It still requires the damage to be found and the fragment withheld, and adds the damage count and the listing once a certificate arrives |
| `damage_in_the_tail_is_a_loss_only_for_a_lock` (8c93cfb) | Confirmed: it compares the exact list under the new rule, and its assertions on lock loss and on the damage count are unchanged. It no longer observes `identify_fragment` during a replay. Restoring a damaged uncertified fragment is now the full comparison's job, which the simulation's `BitFlip` exercises and no directed test does |
| Attack sizes from 16 bytes (8c93cfb) | Rejected: it narrowed the workload of every attack. f5f3835 has reverted it |
| `MIN_UNIQUE_BLOB_BYTES` (f5f3835) | Confirmed, and as strict. Two empty blobs are one blob, so the vote was correct. The checker is unchanged, and the other attacks draw from 0 again. Seeds that failed on an earlier commit draw other runs now, so their passing proves nothing by itself |
| [fault-tests.md](fault-tests.md) | It records no weakened check, and the wait in `lost-lock` makes that attack stronger. Its lighter runs are not replacements, as it says: the failed `byzantine` run with 100 apps and `wipe-all` run with 20 apps stay open until they pass at those loads |

## Review 4

| Test or check | Change | Verdict |
|---|---|---|
| `sequence_below_the_head_is_never_not_found` | `Unavailable` in place of `NotFound` with a retention | As strict: one exact result. The old one was wrong, since the head proves that the state exists |
| `state_is_expired_only_by_a_certificate_and_the_clock` | The same, before the expiry | As strict: it still forbids `Expired` there |
| Simulation: `healing_not_ready`, `healing_not_converged`. Promise check: `check_recovery`. Scenarios: `Condition::Ready` | Unchanged text, but `ready` is latched | **Weakened**: a backlog that appears after the latch and never drains now passes. The checks of holders and `P1_ready_too_early` are intact. Also require `repair_backlog` 0 at the end |
| `peers_that_never_finish_large_frames_*` | 27 peers that reconnect in place of 8; a proof must get through | Stricter on progress, **weakened** on memory: no assertion fails if the pool of peer frames is unbounded. That pool is gone, and `slow_proof_downloads_are_bounded_*` asserts the bound of its successor |
| `queueing_shrinks_the_window_and_distance_does_not` | 200 late batches in place of 60 | **Weakened**, with the deliberate change to equal steps that [repair](repair.md) explains |
| `one_burst_sheds_nothing_and_shedding_ends_by_itself` | Two tests of the new controller | As strict: ten bursts in place of one, and an end within 7 s in place of 15 s |
| The two tests of shedding ranks | The threshold is set directly | As strict: the same bounds |
| `the_interval_follows_the_apps_that_are_behind` | 200 ms in place of 100 ms | As strict: an exact value of a changed constant |
| `unread_metadata_responses_are_bounded` | A connection for each read; a peer's case | Stricter: still 48 |
| `two_sources_share_a_lane_on_few_validators` | 10,000 sources, for 1,024 lanes | As strict |
| `spreads_blobs_and_avoids_a_failed_repairer_*`, `a_head_is_answered_behind_*` | New interface; shared fixture | As strict |
| `check_read_availability` | Also states, and expired reads by sequence or certificate | Stricter |
| Adversaries `repair_flood` and `false_inventories` | Half of the requests pass the candidacy check; half of the forged answers stall | Stricter: both earlier variants remain |
| `MemoryDisk` | A write to a full disk is partial | Stricter |
| `check_batch` | Right and wrong hints | Stricter |
| `census_names_each_faulty_validator_*`, `export_resumes_*`, `replay_saves_proofs_*`, `refused_posts_*`, `usage_errors_*`, `output_flags_*`, `an_unread_response_*`, `attacks_and_floods_*`, the test of durations | More cases or assertions. Two post a block in place of a blob | Stricter |
| All others, and the fuzz targets | Names, message fields and fixture keys | As strict |

All 16 mutation patches still apply. Whether each is still caught needs a run. The simulation catches
`fragment-count-minus-one` and `uncertified-in-missing-list` through `healing_not_ready`.

Afterwards, the pool of peers' frames became one of downloaded proofs. `slow_proof_downloads_are_bounded_and_take_turns` asserts exactly 8 holders, and fails with 27 if the pool is 4 GiB.

## Review 5

| Test or check | Change | Verdict |
|---|---|---|
| `queueing_shrinks_the_window_and_distance_does_not` | The exact size after each pair of late batches | Strict again |
| `slow_proof_downloads_are_bounded_and_take_turns`, in place of `peers_that_never_finish_large_frames_*` | Exactly 8 buffers are held, and a frame of 64 MiB is refused | Strict again on memory. **Weakened** on progress, with the design: slow senders were evicted, and now a large proof waits for three turns of 10 minutes |
| `a_large_frame_is_read_beside_peers_that_never_finish_theirs` | Frames of 6 MiB in place of 64 MiB, the largest now being about 9 MiB | **Weakened**: 54 MiB would not exhaust a shared pool like the removed one. The unit test above covers what replaced it |
| `blobs_are_read_beside_slow_readers_at_many_addresses`, in `e6040ae` | 32 addresses in place of 96 and two reads in place of four, but of 16 MiB, and only after the flood has filled the pool | Stricter: with eviction disabled it fails, which this review ran |
| `after_a_slow_quorum_the_next_proposal_waits_*` | Deleted with the behavior. `distance_alone_does_not_make_a_proposal_wait` asserts the opposite | As strict: an exact duration. The wait on reported congestion keeps its test |
| `replay_stops_at_a_header_that_does_not_link` | Also expects the two blocks before the link | Stricter |
| `state_is_not_expired_because_its_successor_*`, changed by this review | 4 slow holders of 10 in place of 3 | **Weakened** to the fault model: S3 excludes 3. It still fails without the margin |
| The two tests of the overload controller | A stub in place of the probe of the run queues | As strict: the same assertions, and the probe took no virtual time |
| `a_repeated_invalid_encoding_*`, `unfinished_proposals_*`, `grace_periods_grow_*`, the other tests of admission, the socket fixture | New interfaces; shared helpers | As strict |
| The simulation's repair tests | A blob limit of 64 MiB | As strict: the blobs are the same |
| Adversaries `invalid_votes`, `sign_everything` and `sign_and_discard` | Also answer proposals of proofs | Stricter. No adversary proposes a false proof; only `proofs.rs` does |
| The fuzz target for requests | A proposal no longer carries a proof | Narrower, with the message. The target for fragments still verifies proofs |
| `check_readiness`, `check_invalid_requests`, `check_recovery` | A validator is exempt only once it is Byzantine | Stricter, apart from the rule for a lost machine |
| `check_retrieval` | The final read need not follow a lost machine | As strict: such losses were not in the log |
| `check_abstentions` | Skips a validator that is Byzantine by the end of the fault | **Weakened**, rightly: it may sign anything |
| `check_uptime`, `.ci/lint-scripts` | New | Stricter |

| Changed test or check in `37b5de6..4a024ae` | Change | Verdict |
|---|---|---|
| `a_large_proof_is_certified_while_f_validators_are_silent` | Its setup moved to `post_invalid_blob` | As strict: the same size, validators and assertions |
| `start_network` of the repair tests | Takes a retention, still unlimited for the existing tests | As strict |
| `checks/promises/PROMISES.md` | Names two more things that the check cannot observe | As strict: no code of the checker changed |

`a_large_frame_is_read_beside_peers_that_never_finish_theirs` asserts that nine frames of 64 MiB get `FrameTooLarge`. Then 26 peers each hold a frame
of the largest admitted size, about 9 MiB, while the honest peer sends five fragments, 8 MiB. Those frames get no response until the test
completes them, the last one first, which shows that all were admitted at once. No request carries a 16 MiB proof any more.

## Review 6

| Test or check | Change | Verdict |
|---|---|---|
| `an_undecided_blob_delays_denials_but_not_the_history` | Replaced by tests of an intact disk, a wipe and a restore. An intact disk now expects `ready` | As strict, for a changed promise. The denial and the history are asserted four times instead of once, and "not `ready`" moved to the losses, across restarts. Only the case of finding 4 is no longer delayed |
| `certified_proofs_do_not_delay_a_restart_*` | Also wipes the validator, with the same 15 s | As strict. With the promise dated from the download, only the new half fails, which this review ran |
| `a_large_frame_is_read_beside_peers_*`, in `9e640cc` | 26 frames of the largest size in place of 17 of 6 MiB. Asserts the refusals, and that no frame is evicted or queued | Stricter than before: it failed with shared pools of 64 and 224 MiB. Still **weaker** than the original until finding 5 |
| `state_is_not_expired_because_its_successor_*` | Also runs with validators that are catching up | Stricter |
| `post_state_sends_missing_fragments_*`, `post_state_retrieves_nothing_after_waiting_*` | A shared helper | As strict |
| `a_large_proof_is_certified_*`, `the_history_is_incomplete_*`, `faulty_peers_add_little_*` | Shared helpers | As strict: the same limits and assertions |
| The recorder's `--large-blob-size` | New, with the old size as its default | As strict by default. The reduced run is easier, as [its entry](promise-check.md#preparing-the-fifth-run-a-reduced-one) says |
| The checker's rules and limits, and the simulation's checks | None | |

Finding 5 (reproduced). The rewritten test of unfinished frames held 234 MiB, and passed with a shared pool of 512 MiB, the size of the removed one. *Remedy:* Fixed: it holds over 512 MiB, and fails with that pool.

## Review 7

| Test or check | Verdict | Evidence |
|---|---|---|
| Liars that are catching up (`22aae04`) | Stricter for safety. Fewer of their answers are refusals, which `silent` still covers | One check added, none changed. The quick seeds catch all six mutations tried: `no-lock`, `no-catch-up`, `restart-peers-minus-one`, `no-wait`, `one-clock-allowance`, `no-wait-for-holders` |
| The model check (`634bd65`) | Stricter: the same properties and bounds, less symmetry, two more default scenarios | It catches `one-round`, `full-pass-peers-minus-one`, `no-vote-window`, `quorum-minus-one`, `no-wait` and `one-clock-allowance` |
| `a_blob_that_was_given_up_counts_again_*` | As strict | The same four timestamps and counts |
| The promise check's holders (`1ad7827`) | Stricter | One rule added; `safety.py`, `liveness.py`, `history.py` and `faults.py` are unchanged. The proof's verifier makes the same comparisons. The rule passes if no blob is unexpired, so read `final_holders` |
| Its scaling (`e4ae4ea`) | The default is unchanged. See finding 6 for 10 validators | All 53 steps for 100 validators equal those of `d505abb`, compared by a script |
| `demo_certifies_through_a_failure_*`, the fixture tests, the store's capacity test | As strict or stricter | Another directory, a library in place of `cp`, added assertions |
| The eviction test of the write-ahead log | New | It passes without checking where neither temporary directory is on a device |
| Mutation patches | Unchanged | All apply |

## Changes beside the fixes of lost data and wrong answers

Models that had written none of these changes read them. They ran no mutations.

| Test or check | Change | Verdict |
|---|---|---|
| `census_is_incomplete_*`, `following_replay_outlasts_*`, `export_survives_repeated_kills_*`, `saturated_answer_*`, `a_header_whose_blob_is_lost_*` | They expect the corrected results | Stricter or as strict |
| `describe_replay` | It no longer checked the expired certificate's sequence | **Weaker**; restored |
| `a_backlog_shares_log_syncs` | 10 syncs without sequences, and still 6 with them | **Weaker**, by the cost of recognizing a retry |
| `the_same_content_after_a_restart_*` | Deleted: it asserted a dropped block | Replaced by `retries.rs` |
| `a_liar_cannot_complete_signed_blobs_past_the_quota` | Its last 10 s avoided the workload that had exceeded its limit | **Weaker**; restored |
| The simulation's `unauthorized_completion` | Any request about a proof authorized its blob | **Weaker**; [narrowed](bugs/refused-proofs-authorized-completions.md) |
| `a_liar_cannot_renew_*` | Each proposal has its own bound | Stricter for blobs, slightly looser for headers |
| `selective_completions_with_certificates_*` | The limit fell from 180 to 140, and its liars answer a new poll | A tighter bound, without stalling liars |
| `after_a_wipe_an_undecided_blob_*` | It asserted the denial of an undecided blob | Justified |
| The promise check | [Narrower exceptions](promise-check-pending-states.md); rival attacks start at 45 s | Stricter, apart from that timing |
| `current_format` | It pins the tags of version 2 only | **Weaker** until version 3 has a fixture |
| `power_loss_keeps_*`, and four tests of `ready` after a restart | They accept a disowned torn lock, and the wait at every start | Relaxed for the intended behavior |
| The gateway's `apps.rs` and `lifecycle.rs` | 401 after a token is deleted; 503 for a failed log write | As strict |

## Changes beside intents and the later fixes

Models that had written none of these changes read them, except where the verdict says otherwise. They ran no mutations.

| Test or check | Change | Verdict |
|---|---|---|
| The promise check's backlogs and outages | A backlog must drain, and a slow recovery opens no outage | Stricter |
| Its lost directories | No failed or pending failover is excused, and the cut comes at each round trip | Stricter: two exceptions are gone, and the earlier cut is one of the three |
| `check_sequence_gaps` | A gap is true while an earlier state's blob uploads | **Looser**, justified; narrowed after the review |
| The simulation's check of `ready` | It excuses an undecided blob | **Looser**. It trusted the product, and now needs an injected outage of the holders. The cut of a client's link is none |
| `vote_outside_window` | A completion may repeat a future timestamp that an honest vote has | Narrow and justified |
| `unauthorized_completion` | A verified proof that was refused as late counts as voted | **Looser** |
| `check_heads`, `check_head`, `vote_despite_fence` | They accept an expired head, and ignore a future fence | **Looser**, for the changed results |
| `one_late_validator_*` (restored), `slow_quorums_*`, `a_continuous_pipeline_*` | 7.5 s for 5 s, 4.3 s for 2.7 s, and a third of the rate | **Looser** in three round trips, by the added ones. In one, the original limits and workloads hold, as do those of `behind_a_long_queue_*`. The workload of `slow_quorums_*` had changed too: the original is now `a_slow_first_window_*`, which failed until [a fix](bugs/backlog-never-drains.md) |
| `a_retry_finds_its_first_attempt_*`, `flush_records_the_returned_state_*` | The other posts are concurrent; after sequential ones the retry needs a sequence | **Looser**, for the changed result |
| `a_logged_header_yields_*` | It clears the intents | **Looser**: that removed the precondition of a bug which the reviewer found. Restored in one round trip. `a_logged_header_with_an_unseen_intent_*` has the same assertions in three |
| `lost_directories_neither_block_*` | One signed header for each sequence, instead of a replacement | It no longer exercised a replacement. `lost_directories_without_intents_*` has the original workload and assertions |
| `a_lost_log_with_a_full_window_*`; four former known issues of failovers | The first runs only in one round trip, the others only in three | **Narrower**. All now run in both modes. In one round trip the four still fail, as `known_issue_in_one_round_trip_*` |
| `a_chain_continues_after_two_interrupted_failovers` | The third vote is optional | **Looser**. The original case requires it again. After a header without an intent it is forbidden, since the intent has no quorum |
| `abandoned-uploads`; `waiting_state_posts_hold_*` | Restored, the second with 16 MiB beyond the window | The first is stricter: a liar, and six wipes. The second is as strict, since it names each retrieved blob. Its bound is the window's 32 MiB higher |
| `a_relocation_starts_only_*`; `a_full_disk_frees_the_expired_part_*` | The capacity is lifted before the relocation ends; errors of `prepare_relocation` are ignored | **Was looser; restored.** Both end the relocation on the limited disk, and fail on any error. A sweep over the free space then [found such an error](bugs/space-is-not-freed.md) |

## Changes beside the gateway's fixes

| Test | Change | Verdict |
|---|---|---|
| `an_unread_log_reserves_*` | Three pending blocks of 1 MiB instead of 3 MiB of zeros, which need no memory | As strict: the same 3 MiB must be reserved |
| `waits_take_at_most_*` | A shutdown gives 503, not 404 | As strict. It had pinned a wrong answer |
| `an_unloaded_block_with_a_damaged_record_*` | `synchronize()` succeeds, where it expected the bug's error | As strict: it names the sequence, and the repost is still checked |
| `a_copied_app_is_not_open_*` | It allowed writes after 2 s. Now a case of `an_app_whose_copy_pauses_*` allows none | Stricter |
| `a_liar_cannot_add_ancestors_*` | Its limits of 100 to 256 overdue votes apply to the peak, not to the count 5 s after the attack, which faster completion lowered to 98 | Stricter above and **looser** below, which only checks the set-up. Without the limit the peak was just 299, and with `no-wait-for-peers` applied too the test passed. So a second case has 50 ms between the correct validators, where the peak is 188 with the limit and 691 without |

## Changes after `e058941`

A model that had written none of these changes read them, and those of the previous table. It ran only the mutations that it names as run.

| Test | Change | Verdict |
|---|---|---|
| `within_the_vote_window_of_a_rollback_*`, in `755f4c4` | `ready` comes after the vote window, so the blob is read before it too | **Was looser; restored.** The denial of another blob had moved past the window, so a validator that denied nothing within it would pass. It is now required at both times |
| Other tests of `ready` after a restart | None. They see `ready` later, within the same limits | As strict. `no-wait-for-peers` was run, and is still caught |
| The SDK's mock validators, in `15655e4` | They treat `StoreBlob` like a proposal | **Was looser; restored.** It took no service time, so `saturated_validators_keep_their_goodput` could have more capacity than its limit assumes |
| The simulation's observer, the adversaries and the request fuzzer | The same | As strict: an honest `Done` is checked as a vote |
| `block_links` | Only a link between validators counts as a fault | Stricter |
| `a_repeated_post_uploads_its_block_*` | The two remaining holders get no upload | As strict: the counts are exact |
| `known_issue_a_full_disk_*` | The long log opens, with five times the records. The known issue has 1.1 million | Stricter |
| `a_takeover_keeps_to_the_write_budget` | A plain test, with the same assertion | Stricter |
| `a_relocation_starts_only_*`, `a_full_disk_frees_*`, `a_logged_header_yields_*`, `a_chain_continues_after_two_*`, the failovers in both modes, `lost_directories_*` | The restorations above. `lost_directories_neither_*` keeps its assertions | Stricter |
| `an_app_whose_copy_pauses_*`, `an_apps_token_authorizes_*`, the stages of `progress.rs` | More cases | Stricter |
| The test of key files; `a_damaged_blob_header_*`; the schedule's tests; the wire vectors; `known_issue_without_disk_space_*` | One more file, field or request; a new name | As strict |
| The promise check | Its record must hold each kind of failover | Stricter |
| Its promise about `ready` | It covers the blobs from before the full comparison | The text is narrower, and now equals that of docs/repair.md. `check_sampled_holders` is unchanged |
| `no-lock`, `settlement-in-vote-window`, `completion-past-overdue-limit`, `no-wait-for-peers` | They follow the code | The same mutations. The last two were run, and are caught |
| `stale-ancestor` | It removes only the check of old votes, and keeps that of future ones | Stricter: a smaller mutation |
| The fixtures of the SDK and the validator; `a_block_after_the_first_*` | New options with the earlier defaults; a shared set-up | As strict |
| `a_window_of_states_from_before_an_outage_*` | A known issue, with the same limit, since its fix [lost states](bugs/late-vote-supports-descendant.md) | Weaker: it never reaches its case with a retention. A plain test now checks that both cases end |
| `an_app_with_many_overdue_votes_*` | It expects the refusal `TooManyUnresolved` and no holder, instead of an unchanged vote count. That count also rose for a permitted retry that was in flight when the uploader was killed. Its last draft is unique: one in 16 was the empty blob, and so a retry | As strict |
| `a_state_post_reserves_the_size_of_its_blob` | It no longer expects the reservation of an idle log, which was [a bug](bugs/restart-stalls-many-apps.md) | As strict |
| `a_block_that_an_earlier_process_may_have_returned_*` | After an equal new state, it expects `SequenceRequired` until `synchronize()`, since the earlier rule [doubled blocks](bugs/equal-post-resolves-skipped-retry.md) | As exact, with one expectation reversed |
