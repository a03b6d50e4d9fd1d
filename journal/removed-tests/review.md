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
