# Independent review of the removed and changed tests

The review compared every test of 3396b40 with its successor: the crates' tests, the test kit, the promise check and the TypeScript client. Of 1,298 Rust test names, 147 were gone.
The other files here give the authors' reasons. No change hid a wrong answer or lost data.

## Restored or tightened

| Test | Problem | Now |
|---|---|---|
| The promise check's failover app | In `run-local` it stayed below 128 states, which are all replacements. "No equivocation finding" could not fail | It posts 128 states before the first kill. A run of 45 s on four validators had six kills, from sequence 133 on, and no violation of a promise |
| The crash mode `two_processes` | The first process was killed after 500 ms, so a starved second one passed | The starvation is fixed, and the first process runs until the second has posted. Three of three runs passed |
| `synchronize_includes_an_acknowledged_state_whose_retrieval_is_slow`, `a_slow_retrieval_finishes_*` | A quorum held the blob, so nothing was retrieved | Only k validators hold it, and the tests assert the retrieval. Only the holders answer slowly: if the answers without a fragment take 3 s too, the first test exceeds its 10 s |
| `waiting_states_check_their_blobs_concurrently` | It had tested concurrent retrievals, and made none | `waiting_states_check_and_retrieve_*` also retrieves 32 blobs, in 8 round trips |
| `consecutive_proposals_do_not_wait_*` | It ran only with a lowered `fast_quorum` | It also runs with the default |
| `a_hundred_blocks_a_second_*` | A warm-up excluded a newly silent validator | `a_newly_silent_validator_*`: five blocks wait, for up to 25 ms |
| The writer's latency tests | Their app starts with a mark, so none measured a new app | `a_new_app_is_as_fast_*` |
| `the_wait_for_peers_adds_little_traffic` | It subtracted whatever a poll's answer encodes to | It subtracts 13 bytes each |
| `after_a_restart_during_an_outage_*` | It no longer compared the block's bytes | It does |

Two costs of the new writer showed in these tests. Both are bounded, and now pinned:

- With the default `fast_quorum`, every block waits for validators that are up to 25 ms slower than the quorum. At round trips of 4 and 20 ms, a block takes 24 ms, where three round trips took 12.
- During an app's first 128 states, one liar that answers `Locked` adds a round trip to each block.

## Accepted

| Change | Why |
|---|---|
| The traffic limit of `the_wait_for_peers_*` | The wait receives 6,940 bytes against the usual 3,324, of which 3,510 answer polls. The rest is 1.03 times the usual. Its limit is 1.25, and was 1.27 |
| A promise may omit an expired prepared intent | A validator omits only an intent without a fragment that was never signed. A second signed header still fails the run |
| The simulated app repeats every block that a takeover waits for | Each must still meet a documented wait. An app that repeats only the block that the error names is not tested |
| `a_blob_that_expires_while_its_header_waits_*` expects fewer signed headers | It fails without the writer's limit of half the retention |
| `a_slow_first_window_*` allows 3.5 s instead of 2.7 | A block has two round trips instead of one. It takes 3.3 s |
| "No equivocation" in the writer's tests, the simulation and the history checker | They forbid any second signed header, in either domain, unless a blob is lost or the first header has no intent |
| Five known issues became cases beyond the fault model, and one a documented wait | Their faults are unchanged, and each asserts the documented outcome. The product behaves as before |
| The second run of the writer's tests in one round trip | 148 of them were run once with `fast_quorum` = q, and once with a new app. The differences were latencies, set-ups that need a confirmation or a mark, and the documented wait |

## Still open

- An Alt-DA commitment of another network still stalls a rollup node, until the operator lists that network. In version 2 it does so with `--network-id` too, which used to give 418. The gateway's manual says so, and the tests assert it.
- [writer.md](writer.md) lists the unseen lock as fixed. That holds for a takeover. Its holder can still complete it: `known_issue_an_unseen_lock_of_an_earlier_release_*`.
- A chain beside a liar and a wipe was searched exhaustively by default. That search is now ignored, and CI has only random runs of it.

# Second review: the request path, the transport and the congestion window

It compared every test of fee69c0 with its successor in 97f7378, and read the changed fixtures, models and mutations. 22 test names were gone, and 41 tests had changed. It then read the further changes up to 2e9bfa5.
No change hid a wrong answer or lost data.

## Restored

| Test | Problem | Now |
|---|---|---|
| Both `known_issue_apps_on_a_saturated_uplink_*` | They passed only because their 30 apps were given one client. With the original workload both still failed, and the README no longer said so | Both `*separate_clients_on_a_saturated_uplink_*` have the original workload and limits. The one for steady progress passes since the writer measures again after a pause. The other has a row in the README |
| `full_batches_are_signed_at_once_*` | Its replacement passed without any batching. No test held a commit behind a full batch, whose votes take another path | `full_batches_are_signed_at_once_and_leave_only_after_their_commit`, and `a_failed_commit_releases_no_vote_*` |
| `a_slow_upload_is_not_closed_beside_large_uploads` | The case of an earlier upload in memory was dropped | `a_slow_upload_is_not_closed_behind_one_that_is_in_memory` |

## Accepted, and not listed by their authors

| Change | Why |
|---|---|
| The takeover model decides an earlier release's first header with a vote window of zero | It encodes the assumption that an upgrade outlasts the vote window. In return every upgrade scenario checks the free sequence. An upgrade that skips its wait for `ready` is no longer explored |
| The model of the agreement calls the product's rules | Its mutations now alter the input or the result of those calls |
| `admission_gets_the_size_class_*` lost the epoch, and is renamed | Admission no longer gets it. `sockets/epochs.rs` tests the check |
| `names_the_cause_*` use version 3, and a network file of 32 MiB | Version 2 exists, and the limit rose |
| `a_second_encoding_of_a_point_has_no_table` expects a table without multiples | The plain check then decides |
| `known_issue_a_round_and_a_wipe_*` is gone | `on_a_new_network_a_round_and_a_wipe_*` has its scenario, and passes |
| `a_shared_request_with_a_fragment_*` and `marks_with_a_lock_loss_*` expect other bytes | They pin the exact omissions of the intent cache, and the mark's new fields |
| `expect_error` reads an Alt-DA error from its headers | Those responses have no body, which it asserts |

## Accepted as listed

- Four known issues became waits that the fault model states. **The product behaves as before**, with the same faults. Each test now asserts the wait, and what ends it.
- `a_slow_first_window_*` and `a_backlog_starts_gradually_*` have new workloads, since distance is no longer congestion. No test now bounds the uploads of a client whose very first write is slow.
- `exhausted_descriptors_*` no longer covers a pool that is created without free descriptors.
- The simulated app now repeats a block behind a successor that needs no bytes, which made seeds 485 and 1296 pass. Each repeated block must still meet a stated wait, and the time limit is unchanged.
- The other replacements are as strict as their predecessors, or stricter.
