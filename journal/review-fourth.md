# Fourth review of the code

A model that wrote none of the code reviewed `70f9705..ec3dc59` against S1 to S13 and P1 to P4, **by reading
alone**: nothing was built or run, and no finding has a reproduction. It read the changes to the core, the
store, the validator, the transport, the client and the auditor, the gateway's pacing, and every change to an
existing test. It did not read the other changes to the gateway and the command line, blst's source, or most
of the new tests. The code was frozen, so the review fixed nothing.

It found no defect that breaks P1 to P4 with at most f faulty validators, and no panic from input.

## Findings

| | Confidence | Finding | Remedy |
|---|---|---|---|
| 1 | Certain, and very improbable | S13 on one validator. `expire_entries` computes its target under one index lock and applies it under the next. Suppose a store has seen no certificate for a whole retention, its clock is ahead, and its first certificate is committed between the two. The fold resets the provisional horizon, and `advance_horizon` restores it for good. Once the clock is corrected, fragments expire early | One lock for both steps, or stop when the clock ceases to be provisional |
| 2 | Certain | `ready` is now latched. After a forced recovery, a validator that first compared with other empty ones stays `ready` while it fetches from the survivors. The runbook's "`ready` for two minutes" no longer waits for that, although the audit that follows it does notice. The metric's help text still says "lacks nothing" | Wait for `repair_backlog` 0 |
| 3 | Certain, bounded | `record_submission` samples a certificate's age before verification. One app that resubmits old certificates within its quota raises every grace period by up to 30 s, which delays the repair of other apps' missed writes | A median over apps |
| 4 | Suspected | A read frame of 512 bytes or more takes one of the two reserved frames of its app's connection. If another app holds the shared backlog, two queued reads delay the next proposal for as long as they wait | Release the reservation once a frame is known to be a read |

## Arguments checked

- **Pairings.** The unsquared line indexes match the bits of the curve's parameter, and infinity is skipped.
  Split weights meet only points of the subgroup: signatures are checked first, and votes are not weighted.
  A hint counts only if its point compresses to the signature's bytes.
- **Background pass.** A probe is only ever a peer's first answer, and only while the validator votes. A first
  answer never spans a round, so each peer that completes the pass was merged in full under the same boot id.
  S10 and the forced recovery send no probe and have no merge delay.
- **Submissions.** A predecessor is skipped only if it equals the verified head. Every certificate still passes
  the check for an unrecorded vote, and each caller waits for the mark.
- **Full disk.** The sign of a loss is durable before any tombstone. Only the same group in another segment
  resets the replay's counts.
- **Leases.** A turn is complete only after it has fetched or found each deferred key. Denials depend on the
  comparison, not on the latch.
- **Export.** A failed write ends the replay before the next manifest.

## Changed tests and checks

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

## Outcome

Finding 1 is fixed in `6f9fc02`, by one lock for both steps. Its regression test commits from a hook of the in-memory disk, and
fails on the old code. Finding 3 is fixed by a median over apps, and the window's test asserts every step. Finding 2 is corrected in the runbook and the metric's text. The simulation and the scenarios require an empty repair
backlog again. Finding 4 was real: with the shared backlog full, a test's queued reads blocked their connection. A read now exchanges
the reserved frame for one of two that are for reads, or for shared memory, and is refused if there is neither. The pool of peers' frames became
one of downloaded proofs. `slow_proof_downloads_are_bounded_and_take_turns` asserts exactly 8 holders, and fails with 27 if the pool is 4 GiB.
