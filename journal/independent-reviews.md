# Independent reviews

## Problem

Tests find the faults that their author thought of. So models that wrote none of the code read it against the safety rules and promises, and
against the source of its libraries. This file records what each review covered, what it left out and what it ran. Its findings, under their
original numbers, are with the decisions that they changed.

## Review 1

The reviewer, a model that wrote none of the code, read core, store, net, validator, and the client's
writer and reader against S1 to S13 and P1 to P4. It did not read the gateway, the command line or the
client's auditor. All findings come from reading. Those with a test were then reproduced: the test failed
before the fix.

Results: [codec](codec.md), [overload](overload.md), [reads](reads.md), [repair](repair.md), [signatures](signatures.md),
[slow-clients](slow-clients.md), [storage](storage.md), [transport](transport.md), [write-ahead-log](write-ahead-log.md), [write-path](write-path.md).

## Review of the auditor

A model that wrote none of it read `certda-client/src/audit` and `certda/src/commands/audit` against S1, S7,
P1 to P3 and docs/tutorial-auditor.md, with three questions: can validators make an audit pass wrongly, make
it miss a state, or make it hang? Finding 4 came from a measurement, the others from reading.

Results: [audit-export](audit-export.md), [availability-audit](availability-audit.md), [reads](reads.md).

## Review 2

A model that wrote none of the code read the validator, the store, the client's writer and reader, and most
of `certda-net` and `certda-core`, against S1 to S13 and P1 to P4. The auditor, the gateway, the command
line and the Reed-Solomon interpolation were not reviewed. The lesser findings come from reading alone.

Each of its four main defects, those tagged with a rule, has a regression test that fails without its fix.

For the libraries other than blst and lsm-tree only the calling code was read. Fragment lengths are positive multiples of the
erasure engine's 64 bytes. The TLS verifier compares the pinned key and checks the handshake signature.
Direct writes are aligned in offset, length and memory, and a failed sync of the log is final. A job runs
to its end when its future is dropped, which the write-ahead log and `report_lock_loss` rely on.

Results: [large-proofs](large-proofs.md), [overload](overload.md), [reads](reads.md), [repair](repair.md), [signatures](signatures.md),
[slow-clients](slow-clients.md), [storage](storage.md), [test-changes](test-changes.md), [write-path](write-path.md).

## Review 3

A model that wrote none of the code read the gateway, the command line and the Reed-Solomon code, which
the first and second reviews left out. It then read the write path
against the source of the libraries that it relies on. It did not read the auditor or the load generator.

Unless its entry says otherwise, each defect that is not numbered has a test that failed before its fix.

Its numbered findings are all from reading.

Results: [codec](codec.md), [command-line-safeguards](command-line-safeguards.md), [gateway](gateway.md), [gateway-pacing](gateway-pacing.md),
[transport](transport.md), [write-ahead-log](write-ahead-log.md).

## Review 4

A model that wrote none of the code reviewed `70f9705..ec3dc59` against S1 to S13 and P1 to P4, **by reading
alone**: nothing was built or run, and no finding has a reproduction. It read the changes to the core, the
store, the validator, the transport, the client and the auditor, the gateway's pacing, and every change to an
existing test. It did not read the other changes to the gateway and the command line, blst's source, or most
of the new tests. The code was frozen, so the review fixed nothing.

It found no defect that breaks P1 to P4 with at most f faulty validators, and no panic from input.

Results: [audit-export](audit-export.md), [background-work](background-work.md), [certificate-submission](certificate-submission.md),
[overload](overload.md), [repair](repair.md), [signatures](signatures.md), [storage](storage.md), [test-changes](test-changes.md).

## Review 5

A model that wrote none of the code reviewed `f6a088b..2de21f2` against S1 to S13 and P1 to P4. It read the changes to the
validator, the client, the gateway, the transport and the promise checker, and every change to an existing test. It did not
read the changes to the experiments, to the command line's exit codes or to the recorder's schedule, nor most of the new tests.
No run had more than 28 validators.

It found no defect that loses data or returns a wrong result with at most f faulty validators, and no panic from input.
Three defects cost liveness. Each was reproduced by a test, which now guards its fix.

With the three fixes, 1,000 simulation seeds passed, and all mutation patches still apply. `checks/promises/run-local`,
with 7 validators and an invalid encoding of 16 MiB, reported no violation. The machine was shared.

Another model that wrote none of the code read `9706311`, `843c4d6`, `477859a` and `2436f1f`. It built and ran no test.
It found no defect that loses data or returns a wrong result, and changed no code.

That review reproduced none of its findings, 7 to 11. Each fix has a test that fails without it.

Results: [gateway](gateway.md), [large-proofs](large-proofs.md), [overload](overload.md), [promise-check](promise-check.md), [reads](reads.md),
[repair](repair.md), [test-changes](test-changes.md), [write-path](write-path.md).

## Review 6

A model that wrote none of the code reviewed `775d9aa..c2e338b` against S1 to S13 and P1 to P4. It read every change under `crates/`,
the code around those changes, and every change to an existing test or to the recorder. Of the new run on one machine it read only the
schedule and the entry point, not the injector or the topology. It did not read `scripts/bench-local`
or the measurements in [backlog.md](backlog.md). No run had more than 28 validators.

It found no defect that loses data or returns a wrong result with at most f faulty validators, and no panic from input.

With the fix of finding 1, the writer's tests and 2,000 simulation seeds passed, and all mutation patches still apply.
Findings 1 and 2 were measured in virtual time, against 7 scripted validators. The review did not run the promise check. The machine was shared.

Another model that wrote none of the code reviewed `7ba98c1`, `d12c699`, `b6faf5a` and `b65df58` against S7, S11, P1 and P4.
It found no defect that loses data, returns a wrong result or stops a write. `d12c699` only shortens a wait, and `7ba98c1` only
replaces a panic at the start. The findings are about `b6faf5a`, which leaves blobs that were given up out of `repair_backlog`.

Results: [backlog](backlog.md), [large-proofs](large-proofs.md), [promise-check](promise-check.md), [reads](reads.md), [repair](repair.md),
[storage](storage.md), [test-changes](test-changes.md), [write-path](write-path.md).

## Review 7

A model that wrote none of the code reviewed `d505abb..8415be6` against S1 to S13 and P1 to P4. It read every change to product code, the code
around it, and every change to an existing test or to the promise check. It skimmed the new format fixtures, and did not read the
wire vectors' values, the new text of `docs/wire.md` and `docs/formats.md`, or the new Python tests. It did not run the promise check.

It found no defect that loses data or returns a wrong result with at most f faulty validators, and no panic from input.

Another model that wrote none of the code reviewed [relocation](relocation.md) against S2, S7, S10, S11, S13 and P1. It found no loss of unexpired data.

A third model that wrote none of the code only read these: it built nothing and ran no test. It found no loss of data, panic or endless loop.
The rescan of an expired certificate ends, since the index holds none below the horizon. Smaller segments add at most one checkpoint a second, and larger existing ones stay readable.

The promise check has one more rule, and no other changed. For 100 validators, the default schedule, retention (300 s) and disks (320 MiB) are the same.

Results: [command-line-safeguards](command-line-safeguards.md), [gateway](gateway.md), [model-check-reduction](model-check-reduction.md),
[promise-check-one-machine](promise-check-one-machine.md), [relocation](relocation.md), [repair](repair.md), [signatures](signatures.md),
[test-changes](test-changes.md).

## Test of epochs and writer keys

A model that wrote none of the code read the epoch and governance code of the validator, the command line and the client, and then tested processes with 4, 5 and 7 validators.
Its clients checked every head, block and Alt-DA read against the acknowledged writes. Partitions were routing rules in a network namespace.

| Tried | Result |
|---|---|
| Every seat replaced in turn under load, by the runbook's commands, with rotations between. SIGKILL of one or all, pauses and partitions during approvals and recoveries. Five runs, three with a liar | No wrong answer. The first network file read all 11,106 acknowledged blocks. One seat kept its address, which that file needs |
| 41 and 50 amendments in 130 s, with two rival gateways for an app, crashes, pauses and a liar | No fork, no lost write, and no gap in an event stream |
| Idle apps with interrupted writes, while every seat was replaced, with and without a retention | Every chain continued |
| 26 pairs of rival drafts, with crashes at the last approval, withdrawals, partitions and lost disks | One amendment in each epoch. A lock outlasted the wipe of both its holders in turn, and refused the rival |
| All keys of epoch 0 running a rival chain, whose states were relayed | Refused. `relay-state` succeeds for a rival at or below the head, which the manual now says |
| A thief's grants, two changes of the admin key, and five writer keys, beside stopped, wiped and new validators | No ended key wrote |
| A rotation while stopped and in a read-only directory, an old disk with the new key, moves, and a forced recovery from the first network file | All recovered. Two running validators that swap ports on one host do not listen again until a restart |
| The retention from 90 s to 8 s, from 8 s to 60 s to 10 s, and from 10 s to unlimited, each change with a stopped validator and then two new seats | Every block and commitment was served throughout its promise |
| The three released networks, with every seat replaced **before** their apps synchronized | Every acknowledged block stayed. An app whose unfinished header has lost its blob then [waits](../docs/fault-model.md#what-still-waits), since each new seat adopts the lock |
| The retired committee on its old addresses, with backups or empty disks | **418 for a valid commitment.** Fixed: see [following-epochs.md](following-epochs.md#verdicts-and-exports) |
| The key file from before a rotation | **The intact directory counted as lost.** Fixed: see [governance.md](governance.md) |
| A retired validator restarted beside its successor, and `network approve` with an outdated network file | It took the successor's port, and the command called the draft invalid. Both fixed |

It did not try a liar in the choice of an amendment, for which the testkit's process has no behavior.

It also reviewed the test changes since `39248ae`. One exception of the simulation was too wide: a stranded head ended the checks of progress and reads for all apps of its seed. It now exempts only that app.
The other changes in `removed-tests/` (`following-epochs`, `epoch-changes`, `rebuild`, `typescript-client` and `contract-epochs`) lose no strictness. Of the last two, and of the repair's unit tests, it read only the record.

## Review of the last changes before 0.3.0

A model that wrote none of the code read these changes, each for its likeliest way to lose data or answer wrongly. It found none with at most f faulty validators. It also ran the [tests with floods](flood-tests.md).

| Change | Likeliest break | Result |
|---|---|---|
| `ad29ba7`: a stored state of an ended key is a claim | A thief gets a rival header, or a later timestamp, certified | By reading, no. The claim needs an equal subject, so the header is final already, and it covers no timestamp after the certificate's |
| `d943acc`: no deletion after a loss of locks until a quorum has answered | Peers in a later epoch supply the agreed time, or a quorum is stale together | A status is bound to its epoch. On four processes, two that had lost `epochs` and `format` kept their fragments for 30 s, six times the first retention. **Three such validators are a quorum in the old epoch, and deleted theirs.** That is beyond the fault model, and `network update` prevents it. By reading, a liar's 12,000 records also start the maintenance, of a validator that counts as faulty already |
| `b6d66ae`: a queue for the reports of admitted apps | `certify-invalid --app-dir` preempts that app's writer | It did not: all 240 writes beside it succeeded, on four processes. Peers share that queue, so each liar still delays a report by one check |
| `b70742d`, `e9a4b86`: the overlap of two phases of a comparison | `ready` before both have counted enough peers, or a late answer of the earlier phase | By reading, no. `ready` follows both, a finished phase drops its exchanges, and a restarted one resets its peers before the other is polled |
| `938c733`: a timeout names the missing blob | A final error for a write that may be certified | By reading, no. Both errors are retryable, and 503 at the gateway |
| `70e6b65`: probes before uploads | A slow minority, or a flood, makes an honest app back off | A probe waits only for a quorum. No SDK write was refused in the tests with floods |
| `2fb1bb5`: maintenance by the log's growth | A lost signal | By reading, the timer of 1 s remains |
| `1bdbd8e`: [the times of an old certificate](old-certificate-times.md) | A replay accepts an unlinked forgery, or waits for a median | By reading, each state of a range needs f + 1 copies of its subject. On four processes, after three killed writers and three changes of the retention, all 576 and then 636 blocks replayed within 1 s beside a stopped, a lagging and a paused, a wiped, and a refilled and a stopped validator. No process had leaked keys |

### A liar in the vote on an amendment

`governance_liar.rs` runs 48 seeded schedules on four validators, in virtual time. The liar signs only with its own key. It withholds prepare certificates, reveals them to some validators at any time, collects commits for rival drafts,
and gives each peer another vote and clock. Meanwhile operators approve rivals and withdraw, and validators crash or lose their disks.
No schedule certified two amendments, and each retry after a withdrawal succeeded. The test fails if a validator approves despite its lock, commits a closed attempt, or restores no lock after a loss.

**One claim was wrong.** The runbook said that no validator can stop a draft from `--retry-locked`. That command takes the highest lock that any validator reports. A liar can report a prepare certificate that it
withholds from its peers, and a correct validator with a lower lock then refuses the draft. A retry of that validator's amendment succeeds, which the runbook now says and a test shows. The command's choice was only read.

### Changed tests

| Record or commit | Verdict |
|---|---|
| [probes-and-large-frames.md](removed-tests/probes-and-large-frames.md) | All four are as strict. The probe is `Ping`, the frame has the same size, and the flood of reports gained a source. The stack test no longer sees a leak that differs between two signatures with one key, which deterministic signing does not produce |
| [contract-epochs.md](removed-tests/contract-epochs.md), and the contracts' tests in `9af8416` | No assertion or gas limit is weaker. Gas is now measured in epoch 1, and the live network has a vote window of 6 s. Of `run-local` only the record was read |
| Retention, `e74162d`: an approval of another retention succeeds | Correct, since that is the feature. It had no record |
| Retention, `5ebe817`: `an_unreadable_block_*` became `a_lost_blob_*` | **Weaker, and without a record:** the replacement reads by certificate, and no longer by sequence. The first is restored beside it |
| Retention, `5ebe817`: `a_longer_retention_keeps_*` lost a post before the change | Its assertions are the same, and no certificate advances the expiry clock before the change any more |
| [following-epochs.md](removed-tests/following-epochs.md), the unused rules | The four tests covered only deleted functions |
| [known-issues.md](removed-tests/known-issues.md), the wait in `synchronize` | As strict. Each step keeps its time relative to the round, and the former known issue now requires `Preempted` |

## Test of the wait in `synchronize` and the other last changes

A model that wrote none of the code read every product change from `ad29ba7` to `05cf961` for its likeliest failure. It found one wrong answer, one needless refusal and two weakened tests, and no lost data.

| Change | Suspected failure | Result |
|---|---|---|
| `893b23a`: `synchronize` waits, and numbers its round ahead | A post takes a sequence that was reported as free | **It did,** if its own round was numbered ahead and delivered late. [Fixed](bugs/waiting-write-outlives-synchronize.md) in `93501d1`. It was found only in virtual time |
| | A post fails although no other writer runs | **It does,** if a new writer follows a `synchronize` and its first answer takes 1 s. With four validators paused for 1.5 s, `certda post` exited with 3, and on `ad29ba7` with 0. It is a known issue: from that refusal the writer cannot tell an earlier `synchronize` from a later one |
| | The nonce of a round of 0.2.0 is read as a lead | By reading, no. Only a mark's round is dated, and 0.2.0 had no marks. The validators' one use of a number as a time is limited by their own clock and by the time of the upgrade |
| `143dfcd`, `8568d43`, `5770f7d`: refusals behind a preempted post and after a revocation, and evictions | A block is dropped or doubled, or a final error is false | None in the runs below. A write that was in flight at its revocation may be certified, as documented |
| `121163f`: a taken port | A cycle of moves hangs, or loses a write | All four validators took each other's ports three times. None of 520 concurrent posts failed, and each was read back |
| `daacddb`: maintenance without expiry | Another step of the pass deletes | By reading, no. The change has no test of its own for a pass that a backlog starts |
| `b1c339e`: later key tables | A signature is accepted unverified | By reading, no. Only the time of a table's build changed |
| `cfb315c`, `1bdbd8e`, `c268c58`, `7f7575c`, `febdccf`, `85d9953`, `a64b3b6`, `05cf961` | | Only read, without a find |

**On processes.** Eight apps wrote through two gateways whose clocks were 8 s apart, to four validators. They abandoned windows of slow uploads, synchronized on one gateway or both, and repeated requests on either.
One or two validators were killed or paused every few seconds, two apps were revoked and granted again, and idle clients competed for each gateway's 64 connections.
The record was compared with the final chains for lost, doubled and foreign blocks, false final errors, broken preconditions, taken free sequences and writes after a revocation.
A run before the fix had 1,173 posts and 28 revocations, and one after it 1,823 and 39. Neither had a violation. No validator was Byzantine or lost its disk, and no link was cut.

### Changed tests

| Test | Verdict |
|---|---|
| The five [moved steps](removed-tests/known-issues.md#when-synchronize-began-to-wait-1-s), and the former known issue | As strict. `a_synchronize_beside_a_post_*` and `one_slow_quorum_*` still fail if their rules are removed. The others were read |
| `a_post_that_outlasts_two_other_marks_*` and the first case of `a_post_from_before_another_writers_synchronize_*`, both unchanged | **Weaker, and without a record.** The wait makes their posts old, so either rule for a prompt post could be removed with no failure in `preconditions.rs`. `a_prompt_post_is_preempted_by_the_takeovers_of_later_posts` now fails for each |
| The four unit tests of [unused rules](removed-tests/following-epochs.md) | Nothing else called those functions, and the named tests of the reader exist |
| `known_issue_leaked_keys_forge_the_epoch_of_a_state` | Stricter: it passes, and compares the whole certificate |
| The liars in both `leaked_keys.rs`, and the wire vector of `Confirmations` | Adapted to the new answer, with the same assertions. The simulation's liar now claims one old epoch, where it confirmed any |
| Two tests that expect `phase` for `round`, the moved test of a lookup, the app id in `only_an_app_that_signs_often_*`, and helpers that were split or made public | As strict |
| The promise check's `check_readiness` | It newly excuses a validator that leaves `ready` for a longer retention, for at most the recovery limit. Earlier schedules had no such amendment, so nothing that failed now passes |
| Its expiry by epoch, its approvals, and its excuse for a preempted `synchronize` | As strict, stricter, and as strict, since the excuse subtracts the wait |
| Its contested `synchronize` | The blocks now start up to 200 ms before the round. Before, the call followed them by as much, so the race is the same |
| `.ci/run` | Every stage still runs, and any failure fails it |
| [The simulation's](removed-tests/simulation.md) `P4_no_progress` | **Weaker, as recorded.** It accepts a wait that moved from the known issues into the fault model, and was not cured. It applies only with a lowered `fast_quorum`, and counts only validators that lost data, report the intent and lack the fragment |
| Its `P3_false_promise` | Weaker, and rightly: it omits only later epochs' votes, and only for a seat's previous process |
| Its `P1_unavailable` | **Weaker than necessary.** It asks all honest validators whenever the votes allow two old certificates, even if the k selected ones hold equal copies. Blobs are still read from k, so P1 itself is checked as before |
| Its `stale_view` and `forged_times` | Stricter, and new. Seeds with forged times no longer forge heads. All five simulation verdicts come from reading |
| The simulation's `unauthorized_completion`, by a later review | Weaker, and rightly. It counts a proof only if an honest validator has asked for votes on it, and an app has proposed the invalid blob, so liars alone still authorize nothing. Only read |
