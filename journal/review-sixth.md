# Sixth review of the code

A model that wrote none of the code reviewed `775d9aa..c2e338b` against S1 to S13 and P1 to P4. It read every change under `crates/`,
the code around those changes, and every change to an existing test or to the recorder. Of the new run on one machine it read only the
schedule and the entry point, not the injector or the topology. It did not read `scripts/bench-local`
or the measurements in [backlog.md](backlog.md). No run had more than 28 validators.

It found no defect that loses data or returns a wrong result with at most f faulty validators, and no panic from input.

## Findings

| | Confidence | Finding | Remedy |
|---|---|---|---|
| 1 | Reproduced | Since `f218b1e`, a quorum that needed a reserve voter waited a grace period even if only other reserve voters had not answered. Beside a silent and a refusing validator, one correct validator that had been late twice made 5 writes take 2.5 s instead of 1.25 s | Fixed in `d12c699` |
| 2 | Reproduced, bounded | While a correct validator is a reserve voter, faulty ones that miss no proposal can use two grace periods, and the second grows with the first. With votes after 250 ms, two of 7 validators made each write take 997 ms instead of 499 ms, for 7 writes. Two that fall silent cost 1 s more, once | Open. One deadline for both periods would end it, but reserve voters that vote early would then make correct validators miss it |
| 3 | Certain | The checkpoint gained a byte under the same format version. By the code, an older data directory reads as a damaged checkpoint: a rebuilt index and lost locks, not the refusal that [formats.md](../docs/formats.md) promises. No golden test pins the store's formats | Committed fixtures now [pin the stored formats](../docs/formats.md#tests-that-pin-the-formats). Their tests fail without that byte, after each of 7 other changes to the store's formats, and with changed key, log and export formats. The version stays 1, since nothing is released: a directory from before that byte still rebuilds its index and loses its locks |
| 4 | Certain, in the text | After an undetected rollback, `ready` no longer waits for undecided blobs; their denial and their repair still do. The fault model ends that validator's time among the f with its full pass, which restores locks but no fragments. The simulation counts it until the run ends | Fixed: for P1, both tables name the end of the repair |
| 5 | Reproduced | The rewritten test of unfinished frames held 234 MiB, and passed with a shared pool of 512 MiB, the size of the removed one | Fixed: it holds over 512 MiB, and fails with that pool |
| 6 | Certain | Only the store's test showed that damage clears `is_restored`. None covered damage during the wait for holders | Added `after_damage_during_the_wait_an_undecided_blob_delays_ready`. It passes, and fails if damage keeps the mark |

## Arguments checked

- **Denials (S7, S11).** Each blob that a counted peer lists is stored, missing, expected, undecided or ruled out before the scan is published.
  A blob becomes expected before it stops being undecided, one lock covers both sets, and the store is read afterwards. A failed poll leaves it undecided.
- **Cancellation.** Only a loss cancels `wait_for_holders`, and that loss also withdraws the scan. Stale undecided blobs only delay a denial. The next
  comparison polls them again, with 60 s of its own.
- **`is_restored`.** Every count of damage clears it in the same checkpoint. A crash before that checkpoint leaves the damage to be found again.
  Each loss of locks, a forced recovery included, clears it durably before the mark of that loss goes, and no comparison counts until then.
  A rebuilt index starts without it, and a restored copy is a loss of locks. It is set under the index lock, from the current counts of losses.
- **The proof's promise (S2, S12).** Each vote still waits for the sync of a renewal at its own timestamp, which is a new copy if the backdated
  one cannot be extended. Without a retention, a promise at timestamp 0 is harmless: the certificate causes a renewal.
- **No validator counts twice (S7).** `read_states` repeats only a request whose answer was not current, and keeps one answer for each validator.
  The audit repeats only one that it did not count.
- **Reserve voters (P4).** Their votes are still used after one grace period, so they cannot stop a write. Up to f faulty validators alone
  gain nothing that withholding their votes did not give them. Findings 1 and 2 need a correct validator among the reserve voters.
- **Claimed blobs.** A permit ends with the wait for earlier states, also on a timeout or a cancellation, and no call waits for one.

## Changed tests and checks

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

## Runs

With the fix of finding 1, the writer's tests and 2,000 simulation seeds passed, and all mutation patches still apply.
Findings 1 and 2 were measured in virtual time, against 7 scripted validators. The review did not run the promise check. The machine was shared.

## The last four commits

Another model that wrote none of the code reviewed `7ba98c1`, `d12c699`, `b6faf5a` and `b65df58` against S7, S11, P1 and P4.
It found no defect that loses data, returns a wrong result or stops a write. `d12c699` only shortens a wait, and `7ba98c1` only
replaces a panic at the start. The findings are about `b6faf5a`, which leaves blobs that were given up out of `repair_backlog`.

| | Confidence | Finding | Remedy |
|---|---|---|---|
| 7 | By the code | `ready` no longer waits for the retry of a blob that was given up, even one that the validator promised and whose holders have returned. That needs a hidden certificate, and fewer than `k` deliveries 60 s into the comparison. Before, `ready` was set if the rest of the repair ended between two attempts; now also during one | Stated in [repair.md](../docs/repair.md#limits) |
| 8 | By the code | `check_recovery` no longer sees a hidden blob, or its proof, that is never repaired. Before, its last poll could fall into a retry. It counts no holders of hidden blobs | Stated in [PROMISES.md](../checks/promises/PROMISES.md#not-observed). The simulation still fails, since it reads each certifiable blob from each validator |
| 9 | By the code | A failed attempt overwrote a later timestamp with an earlier one, so a blob whose holders have two timestamps could count again and again. With 13 simulated validators, such a blob counted for at most 6.6 s in 5 minutes, and one with a single timestamp for 3.2 s | Fixed in `b65df58` |
| 10 | By the code | Beside `k - 1` holders, a liar's claim is the `k`-th latest. If it raises that claim at every poll, the blob counts at every attempt, as before. The test kit's liar always claims the maximum | [Fixed](repair.md#a-liars-claim-kept-an-abandoned-upload-in-the-backlog): a blob counts again only if its claim is later than the time at which it was given up |
| 11 | Certain, in the text | The metric's description said that the backlog counts every missing fragment, and no runbook explained failed repairs beside a backlog of 0 | Fixed in the documentation. The API's description still names only certified blobs |

- **Certified blobs** are counted from the store's missing list, which the change does not touch.
- **Denials** depend on the expected and undecided blobs, and the sweep runs while any blob is expected. Neither changed.
- **Losses.** Each full comparison forgets what was given up before its result is published, and gives nothing up for 60 s.

On 7 validator processes with one down and an upload abandoned on two, a restart was `ready` after 2 s and a wipe after 68 s,
with a vote window of 3 s. An availability audit that began 10 s before a quorum was back succeeded. The machine was shared.
