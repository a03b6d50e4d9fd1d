# Fifth review of the code

A model that wrote none of the code reviewed `f6a088b..2de21f2` against S1 to S13 and P1 to P4. It read the changes to the
validator, the client, the gateway, the transport and the promise checker, and every change to an existing test. It did not
read the changes to the experiments, to the command line's exit codes or to the recorder's schedule, nor most of the new tests.
No run had more than 28 validators.

It found no defect that loses data or returns a wrong result with at most f faulty validators, and no panic from input.
Three defects cost liveness. Each was reproduced by a test, which now guards its fix.

## Findings

| | Confidence | Finding | Remedy |
|---|---|---|---|
| 1 | Reproduced | `GetProofFragments` counted as a bulk read before its sender was checked. A client waited out its penalty while it held one of the 8 permits of all clients, so a flood of unauthorized requests stopped all fragment reads | Fixed in `098a390`: the sender is checked first |
| 2 | Reproduced | A proof without a quorum held its proposer's turn for 30 s plus the uploads at 1 MiB a second: by calculation 27 minutes for 16 MiB on 100 validators, also after its blob had expired. The proofs of certified blobs waited behind it (S12) | Fixed in `098a390`: while one of those is queued, it gets one round |
| 3 | Reproduced | Since `f0acda3`, the expiry of an active app's state needed q complete histories. Beside f silent validators and one that had restarted, the read was `Unavailable`, which the promise check counts as a violation | Fixed in `e702027`: any q answers suffice. They include a correct signer of the successor, which has stored the state (S3) |
| 4 | Certain | The rule for a lost machine attributed only the loss of a validator. A gateway that exhausted its host's memory was excused, with any wrong result in its record, and so was a machine without samples | Fixed in the rule's text, in `be44f96`, before the run |
| 5 | Certain, bounded by time only | `post_state` takes its blob from the cache before it waits for earlier states. Each waiting call thus holds three times the blob's size until its timeout, outside the cache's 8 MiB | Fixed in `4099f49`: they hold at most 16 MiB |
| 6 | Certain, bounded | A proposer holds its turn while it defers to another's proposal, which a faulty validator can fake. By calculation that delays its queue by up to 7 minutes for each 64 MiB | Fixed: it gives up the turn while it defers |

## Arguments checked

- **Votes for a proof (S2).** Each waits for the sync of a promise or a copy at its own timestamp, after reading the stored
  fragment. A subject is remembered only after its proof was decoded and encoded again, and the blob id binds its app. An app is
  charged only for an invalid encoding that it posted, once for each stored proof.
- **Faulty proposers.** Each has its own turn, rate and remembered subject. A download starts only for a blob that the voter knows or that
  k validators claim, which bounds its size. [Large proofs](large-proofs.md) states the delay that they can still cause.
- **Kept fragments (S1, S7).** Their holders leave the candidates, so no index counts twice. Denials are not kept. The fragments are
  dropped once their holders could complete a quorum of denials. The result is still decoded and encoded again.
- **The gateway's reservation.** A read that holds bytes never waits for more, and each restart asks for strictly more, up to the blob limit.
- **Admission.** The peers' shared permit is released before any wait that a peer controls. `StoreFragments` is split below the new frame limit.
  Only an anonymous connection is read in batches, and each wait for one ends within 2 s.
- **Cancellation.** A server polls each request to completion, so `verify_urgently` always finishes the batch that it took.

## The rule for a lost machine

It needs the platform's report, so a validator that exits or stalls on a living machine is not excused, and `check_uptime` now reports that.
It drops only a recovery that was still within its limit, and the last audit makes no exception. Two weaknesses remain.
The attribution is made by hand and looks at memory alone, so another way for the product to bring down a machine would be excused.
A loss that makes 34 faulty also suspends the time limits of all clients. The second verdict, without the losses, shows both.

## Changed tests and checks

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

## Runs

With the three fixes, 1,000 simulation seeds passed, and all mutation patches still apply. `checks/promises/run-local`,
with 7 validators and an invalid encoding of 16 MiB, reported no violation. The machine was shared.

## The fixes after the promise check of `2436f1f`

Another model that wrote none of the code read `9706311`, `843c4d6`, `477859a` and `2436f1f`. It built and ran no test.
It found no defect that loses data or returns a wrong result, and changed no code.

- **No validator counts twice (S7).** A poll has at most one request outstanding for each validator. It repeats one only after
  an error, which no caller sees, or when `read_app` has not counted the answer. That holds for all seven callers.
- **`is_history_complete`** needs the certificates of as many distinct peers as before, in a comparison that began when the validator
  could vote, and then a commit. Damage or a loss of locks resets it. Denials of blobs and `ready` still need the whole comparison.
- **Expected blobs (S7, S11).** The new filter drops a blob that is kept from the proven timestamp or has expired there, as `find_need`
  already did later, or that is already missing or expected from it. An undecided poll still delays denials and schedules a rescan.
- **The proof's promise (S2, S12).** Each vote still waits for the sync of a renewal at its own timestamp. Only the earlier copy is backdated.
- **The move** to `arrival.rs` changes only visibility and imports.

The review reproduced none of these. Each fix has a test that fails without it.

| | Finding | Remedy |
|---|---|---|
| 7 | A voter whose download ends more than a vote window after the certificate's timestamp still promises later than the certificate. With silent validators, enough such voters leave the proof's blob undecided, and full comparisons take 60 s | Fixed: the promise dates from the certificate if that has arrived, and otherwise from the proposal, whatever the vote window |
| 8 | `wait_for_complete_inventories` does not repeat a request after an incomplete answer, nor `read_states` after one that is not current. Beside a silent validator they wait out the straggler timeout | Fixed in `60a7dde`, with one answer for each validator in `Absence` |
| 9 | A complete history no longer implies current summaries, so for about a second a sampled audit may draw from too few certificates. With 16,384 expected blobs, a turn also skips the request that updates the peer's summaries, and can miss that peer's last second | Fixed: the summaries are updated before the flag is set, and whenever a peer reads their root |
| 10 | If the retention is shorter than the vote window, a faulty proposer can make the first promise expire at once, and have the app charged for the proof again, within the proposer's rate | Fixed: the backdating is limited to half of the retention |
| 11 | No test asserts directly that a real validator reports an incomplete history while it lacks certificates | Added: `the_history_is_incomplete_until_enough_peers_are_compared` |

| Changed test or check in `37b5de6..4a024ae` | Change | Verdict |
|---|---|---|
| `a_large_proof_is_certified_while_f_validators_are_silent` | Its setup moved to `post_invalid_blob` | As strict: the same size, validators and assertions |
| `start_network` of the repair tests | Takes a retention, still unlimited for the existing tests | As strict |
| `checks/promises/PROMISES.md` | Names two more things that the check cannot observe | As strict: no code of the checker changed |

## The test of unfinished frames

`a_large_frame_is_read_beside_peers_that_never_finish_theirs` asserts that nine frames of 64 MiB get `FrameTooLarge`. Then 26 peers each hold a frame
of the largest admitted size, about 9 MiB, while the honest peer sends five fragments, 8 MiB. Those frames get no response until the test
completes them, the last one first, which shows that all were admitted at once. No request carries a 16 MiB proof any more.
