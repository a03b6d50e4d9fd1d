# The simulation's scenarios and checks in detail

[The manual](../docs/simulation.md) has the summary.

## What a seed draws in release 0.3.0

| | Range |
|---|---|
| Validators | 4 to 7, and 10 in one seed of 16. Up to f are Byzantine, with any behavior of `certda-testkit validator` |
| Parameters | A clock allowance of up to 1 s, a vote window 1 to 2.5 s longer, and in a quarter of the seeds a retention of 10 to 40 s |
| Network | Latency, delays of up to 2.5 s, connection resets, two-way and one-way partitions. Each connection is ordered, authenticated and subject to admission |
| Unlimited faults | Kills, power losses (of all validators too), torn writes, pauses, slow and full disks, clock steps within the allowance |
| Faults within the budget | Wipes, restored copies, rollbacks with and without `--recover`, flipped bits, corrupt index entries |
| Honest apps | One or two, with bursts of up to 12 new blocks: in one call or two, with or without sequences, some equal to an earlier block. They repeat calls whose outcome is unknown, and call `synchronize` |
| Their writers | Each starts from the key and the grant, in half of the seeds with a `fast_quorum` from q to n. Three in ten never reach up to f validators. It is killed at any point, often after a step that reached only some validators, or it runs on beside its successor. A validator may be wiped during a takeover |
| Writer keys | From seed 400,000 to 499,999 of each million, one honest app delegates again and again, on some of the validators or none, while its earlier writers run. Once all honest validators have a delegation, a thief sends every kind of request with the replaced key, and a liar completes its proposals. From 450,000, epoch changes or revocations are added |
| The admin | From seed 500,000 of each million, it revokes one honest app and admits it again, in turn, each time on some of the validators. The app may stay revoked until all validators are `ready` |
| Epochs | In seeds 300,000 to 399,999 of each million, amendments replace operators, rotate keys and move addresses, and at first reach only some validators. A new seat counts as a loss. In six seeds of ten the Byzantine validators forge certificates with all keys of the old epochs: false heads, or true states with other times. From 380,000 they also change the retention. An app whose head [can no longer be confirmed](../docs/fault-model.md#what-still-waits) need not make progress |
| Dishonest apps | Up to three attacks of `certda-testkit dishonest-app`. In 4 seeds of 10 each, the forgotten-vote attack and chain attacks; in 3, abandoned uploads |

A fault lasts up to 8 s. From seed 1,000,000 it lasts up to 120 s, and faults are injected for six times as long.

Byzantine validators and those with a loss are at most f at a time. A wiped or restored validator counts
until it reports `ready`, one with a flipped bit until it has restarted and serves what it signed for,
and one with an undetected rollback or a corrupt index until the run ends. Six percent of the seeds wipe
one validator at a time beside f Byzantine ones. They check P2 and P3 but not the blocks and free sequences of honest apps, and have no healing phase.

The **forgotten-vote attack** and the **chain attacks** get headers signed by the fewest honest validators, hide the certificates, and wipe or restore the
signers in turn while they propose a fork, or drop the chain with a mark and replace it. **Abandoned uploads** reach 1, k - 1 or k honest validators, or just enough for a hidden certificate.

An app signs its first 128 sequences as replacements, and no run is that long. So in three seeds of four the honest apps start with a mark that ends this range at sequence 0 or 2.

## The checks

A subject is **certifiable** once its honest votes at one timestamp, plus one from each Byzantine
validator, are a quorum. The checks treat it as certified, whether or not anyone built the certificate, and likewise every
ancestor of such a header. Votes for completions count too.

| Check | Fails if |
|---|---|
| `P1_too_few_votes` | A writer returns a certificate for a subject that is not certifiable |
| `P1_lost_in_restart` | A validator restarts on an intact disk without a certifiable blob that it voted for. A vote does not count if the validator lost its disk after it and was `ready` again before the receipts of q others made the blob certifiable |
| `P1_ready_too_early` | A wiped or restored validator reports `ready` without such a blob |
| `P1_not_found`, `P1_unavailable` | A read denies unexpired, certifiable data, or cannot retrieve it after healing |
| `P2_wrong_result` | Bytes do not encode to the blob id, a proof does not verify, or two reads differ |
| `P3_two_certificates`, `P3_broken_chain`, `P3_wrong_state` | Two headers at one sequence are certifiable, one does not follow the certifiable header below it, or a read returns another |
| `P3_forgotten_vote`, `P3_false_promise` | A signer of a certifiable header later votes for another, or promises a round without a binding lock on it, unless it was rolled back undetected |
| `P3_incomplete_catch_up` | A validator votes against a header that was certifiable before it started. A replacement excuses that, except after a detected loss |
| `P4_no_progress`, `P4_permanent_error` | An honest app gets no state certified within 15 s after healing, or ever gets an error that no retry ends. It supplies a pending block's bytes only in the [cases that wait](../docs/fault-model.md#what-still-waits), within that time |
| `block_dropped` | A post returns the state of other content, of another sequence than it named, or of an equal earlier block |
| `block_doubled` | A chain has more unexpired states with one content than the app had such blocks, however often it repeated the calls |
| `free_sequence_taken`, `wrong_next_sequence` | A block whose calls had all ended before `synchronize` takes a sequence that it reported as free, or that sequence is not the length of the final chain |
| `false_conflict`, `false_preemption` | A post conflicts with its own content, or an app's only writer is preempted |
| `honest_app_equivocated` | An honest app signs a second header for one sequence, unless that or an ancestor replaces a header whose blob may have expired |
| `revocation_ignored` | All honest validators have an app's revocation, and a post with its first grant does not report that |
| `replaced_key_accepted`, `delegation_not_spread` | An honest validator accepts a thief's request or its completion, or lacks the last delegation after the faults |
| `honest_app_accused` | A validator, a reader or a writer has an equivocation proof against an honest app |
| `answer_to_stale_round`, `forgotten_intent` | A validator with an intact disk accepts a round below its promise, or a promise omits a mark or an intent that it has acknowledged, other than an expired prepared one |
| `stale_head`, `stale_view` | A head, or a view with its locks, omits a state that was certifiable before the read began. That includes every acknowledged write |
| `forged_times` | A read returns, or an honest validator stores, an unexpired state whose timestamp or end of retention is outside those of its true certificates |
| `backdated_completion` | An honest validator votes at a timestamp before its app's |
| `unauthorized_completion` | A validator votes for something that the app did not sign, for a blob at another timestamp, or more than a retention after the signature. An honest vote for a proof counts as the signature of its blob, and a renewal is checked as the completion of its state |
| `vote_outside_window` | A vote's timestamp is outside the window of every allowed clock. A completion may repeat the future timestamp of an honest vote |
| `false_lock_loss` | A validator whose disk was never damaged stops answering catch-up queries |
| `ineffective_liar` | A Byzantine validator that should misreport heads or locks refuses a catch-up query, or marks its answer as outdated. This checks the test kit |
| `history_checker` | The checker of `certda-testkit run` rejects what a dishonest app obtained |
| `healing_too_few_holders`, `healing_not_ready`, `healing_not_converged` | See below |
| `panic` | A task panics, or loops without waiting |

After 10 to 30 s the faults end, and the Byzantine validators stay. Within 300 s every honest validator must serve its fragment of every
unexpired, certifiable blob (or of its proof). The check reads the fragments, and uses no status. Each must also be `ready` by then, and the honest apps post.
Within another 300 s all must have the same heads and a certificate for every state. The heads include every certifiable state that the locks and
intents leave an honest quorum for. Two readers then read everything, each from k random honest validators.

## Seeds and the scripted tests that replace them

Any change of timing gives a seed other faults, so each bug that a seed has found has a scripted test.

| Seeds | Test |
|---|---|
| 174, 417 | `after_a_wipe_an_undecided_blob_delays_ready_across_restarts` |
| 2708, 2961 | `a_lost_fragment_leaves_the_backlog_once_no_certificate_can_exist` |
| 27685, 47792 | `head_survives_a_power_loss_between_two_answers_of_one_read` |
| 34775, 49452, 56605 | `a_call_beyond_a_lost_header_is_a_gap_only_once_that_header_is_dropped` |
| 57563 | `a_lock_without_its_grant_is_reported_only_once_the_grant_is_stored` |
| 54356, 72330, 81081 | `a_vote_in_a_torn_group_promises_no_fragment_that_was_dropped` |
| 9964, 47493 | `a_false_claim_does_not_keep_a_damaged_validator_from_ready` |
| 55841, 83829 | `a_corrupt_fragment_does_not_keep_a_damaged_validator_from_ready` |
| 77942, 56665 | `known_issue_a_silent_validator_keeps_a_damaged_one_from_ready` |
| 659, 2452 | `a_prepared_intent_on_two_of_five_validators_*` |
| 9, 1680 | `a_chain_continues_beside_the_last_fragments_of_an_expired_intent` |
| 1000308, 1001073 | `known_issue_a_validator_learns_a_head_that_expired_while_its_disk_was_full` |
| 1000540 | `a_timeout_names_the_missing_block_while_promises_are_requested_again` |
| 28502 | `a_chain_continues_if_a_liar_promises_and_does_not_vote` |
| 10469, 14484, 301995 | `with_a_fast_quorum_a_validator_that_adopted_the_intent_counts_as_silent` |
| 300564, 530313, 1001711 | `a_chain_waits_while_a_liar_withholds_its_vote_from_a_replacement` |
