# Fault tests at 100 validators

`certda-testkit run --scenario NAME --validators 100 --apps N --vote-window D --dir DIR --json`, release
build, 512 KiB blocks, one a second for each app. [docs/testing.md](../docs/testing.md) describes the
scenarios and the checker.

Every run shared one 32-core machine with compilers and simulations, with no idle CPU, and most ran
beside one or two other 100-validator networks. Each was run once. The latencies say little about the
product.

## Runs that passed

No violation and no error. The audit read back every certified blob.

| Scenario | Apps, window | Certified, failed | p50, p99 (ms) | Observed |
|---|---|---|---|---|
| `byzantine` | 10, 30 s | 236, 0 | 449, 7,098 | 148 reads of 3 invalid blobs gave 147 different proofs, which all verified. No forged, skipped, undispersed or foreign proposal got an honest vote |
| `lost-lock` | 4, 1 s | 950, 0 | 25, 414 | Both hidden states had exactly 67 signers. The rival header reached 66 votes, and never 67, while one signer was restored and all 67 honest validators were wiped in turn. A rival first proposed after that got only the 33 Byzantine votes |
| `wipe-all` | 4, 3 s | 190, 0 | 105, 924 | Batches of 33 were ready after 9 to 13 s. The last 34 served every blob |
| `wipe-all-byzantine` | 4, 3 s | 534, 0 | 39, 779 | Batches were ready after 9 to 23 s. The last 34 served the hidden blobs and the proofs of 3 invalid ones |
| `bit-flips` | 2, 30 s | 25, 0 | 19, 26 | Found by the scrubber and repaired in 5.9 s; found by reads and repaired in 0.5 s |
| `full-disk` | 8, 30 s | 136, 3 as intended | 2,010, 7,328 | "66 of 67 votes; validators 0-33: the validator's disk is full". Those 34 alone served a read, and were ready 1.9 s after space was freed |
| `app-crashes` | 2, 30 s | 87, 0 | 181, 1,066 | 50 kills; no app equivocated with an intact log, and none was blocked |

## Runs that failed

These came first. The passing runs above have a lighter load, and do not replace them. All violations
were of P4: posts that timed out after 30 s. None was of P1, P2 or P3.

| Scenario | Apps, window | Certified, failed | Note |
|---|---|---|---|
| `byzantine` | 100, 30 s | 1,043, 2,854 | Beside two other networks; stopped early |
| `byzantine` | 100, 30 s | 1,502, 3,149 | The validators got about 7 cores in all |
| `byzantine` | 100, 30 s | 1,535, 3,976 | With the lower allowance below; stopped during the audit |
| `wipe-all` | 20, 3 s | 1,372, 1,636 | The second batch was not ready after 124 s; the validators got 4 to 12 cores |

First attempts at `lost-lock` and `wipe-all-byzantine` (10 apps) were stopped after 110 s without a
violation, because they were too slow to finish.

### The repair flood

The first guess was that the machine alone explained the failures. But `mixed` includes three
`repair-flood` validators, and one honest validator had received 51 MB from its peers against 8.7 MB
from its clients, with nobody recovering.

Each repairer allowed each requester at least 1 GiB of decoding an hour. That is 100 GiB for one liar
in a network of 100, with no history at all. The minimum is now 64 MiB. That is not enough on one
machine. With 50 apps for 10 s, after the change:

| Validators | p50, p99 (ms) | Failed |
|---|---|---|
| All honest | 16, 82 | 0 |
| 3 with `repair-flood` | 1,284, 11,657 | 0 |

The machine's other load was not equal in the two runs. **This is open.** The work is bounded, but a
liar can still have 6.4 GB, or eight times the history, decoded at the full repair rate, and each
decode also costs 34 fragment reads elsewhere. A liar asks every repairer for the same blobs, and an
honest requester mostly asks the one that the blob id selects, so charging more for other blobs is a
candidate. It was not tried, and the flood was not measured on separate machines.

### Repeated decoding

In the failed `wipe-all` run, which had no Byzantine validator, one repairer that was never wiped had
decoded 123 blobs when the history held about 1,700. If the others did as many, each blob that the
recovering validators lacked was decoded several times, not once. Starved validators may learn of a
missing blob too far apart to share a decode; that is a guess. The run's root cause is not established.

## The failed loads, run again

Two product changes followed: a repairer pauses while its own votes are slow, and a recovering validator's
window follows queueing delay ([repair.md](repair.md)). The scenarios are unchanged. The machine was again
saturated by other work (load average 170 to 380), and each ran once.

| Scenario | Apps, window | Certified, failed | p50, p99 (ms) | Violations |
|---|---|---|---|---|
| `byzantine` | 100, 30 s | 2,756, 0 | 1,302, 6,332 | none; 148 reads of invalid blobs gave 145 different proofs |
| `wipe-all` | 20, 3 s | 1,518, 0 | 168, 1,319 | none |
| `wipe-all-byzantine` | 10, 3 s | 1,380, 0 | 32, 658 | none |
| `lost-lock` | 10, 1 s | 2,708, 0 | 28, 584 | none |

The other load differed between the failing and the passing runs, so this does not show how much each change
gained. On separate machines, before the pause was added, 3 flooders took write p99 to 123-234 ms with no
failed write.

## Design of the kit

- An adversary wraps a real validator, which goes on storing everything. `sign-and-discard` therefore
  withholds and does not delete; from outside the two are the same, and a validator that really lacked
  its fragments would add repair traffic to every measurement.
- P4 is judged by the call's timeout and by recorded outages, not by a latency bound, so that a slow
  host does not fail a test unless it is overloaded for 30 s.
- `lost-lock` waits until the full pass after the start is over. That pass adopts peers' locks, so an
  earlier attack would meet validators that abstain, and the rival would not come within one vote.

## The same tests on commit `6f9fc02`

The scenarios and their limits are unchanged. Each ran once, one after another, with the command at the top of
this file. Compilers, simulations and at times other work shared the machine (load average 74 to 602).

| Command or scenario | Commit | Result |
|---|---|---|
| `byzantine`, 100 apps, 30 s | `6f9fc02` | Passed: 2,262 certified, 0 failed; p50 39 ms, p99 360 ms. 148 reads of invalid blobs gave 142 different proofs |
| `wipe-all`, 20 apps, 3 s | `6f9fc02` | Passed: 894 certified, 0 failed; p50 17 ms, p99 432 ms. Batches of 33 were ready after about 10 s |
| `wipe-all-byzantine`, 10 apps, 3 s | `6f9fc02` | Passed: 678 certified, 0 failed; p50 16 ms, p99 249 ms. Batches were ready after 7 to 10 s |
| `lost-lock`, 10 apps, 1 s | `6f9fc02` | Passed: 2,425 certified, 0 failed; p50 21 ms, p99 309 ms. Both hidden states had 67 signers |
| `bit-flips`, 2 apps, 30 s | `6f9fc02` | Passed: 26 certified, 0 failed. Repaired in 6.0 s through the scrubber, and in 0.5 s through reads |
| `full-disk`, 8 apps, 30 s | `6f9fc02` | Passed: 38 certified, and 2 failed as intended, with "the validator's disk is full" |
| `certda-testkit simulate`, seeds 0 to 19,999 | `6f9fc02` | No failure |
| `scripts/mutations/run` | `72f4394`, whose crates are those of `6f9fc02` | All 16 mutations were caught |
| `fuzz/run 60` | `6c8bd42`, with the same crates | All 15 targets clean, with 4,805 to 1,487,322 executions each, on 8 shared cores |

At `6f9fc02` the fuzz package did not compile: it is outside the workspace, and a rename had missed one call.
`6c8bd42` fixes that.

Not repeated on this commit: `adversaries` and `app-crashes` at 100 validators, the model check's slow scenarios,
and `scripts/bench-history`.

## The same tests on commit `4a024ae`

The scenarios, their loads and their limits are unchanged. Each ran once on this commit, beside a fuzzer or a compiler.

| Command or scenario | Result |
|---|---|
| `byzantine`, 100 apps, 30 s | Passed: 2,255 certified, 0 failed; p99 265 ms |
| `wipe-all`, 20 apps, 3 s | Passed: 772 certified, 0 failed |
| `wipe-all-byzantine`, 10 apps, 3 s | Passed: 641 certified, 0 failed |
| `lost-lock`, 10 apps, 1 s | Passed: 2,424 certified, 0 failed |
| `bit-flips`, 2 apps, 30 s | Passed: 14 certified, 0 failed |
| `full-disk`, 8 apps, 30 s | Passed: 33 certified, and 2 failed as intended |
| `certda-testkit simulate`, seeds 0 to 19,999 | No failure |
| `scripts/mutations/run`, with two more tests | All 16 mutations were caught |
| `fuzz/run 60` | 14 targets clean. `artifacts` failed on [a wrong oracle](fuzzing.md#a-wrong-oracle-for-proofs), and is clean with the corrected one |

Not repeated: `adversaries` and `app-crashes` at 100 validators, and the model check's slow scenarios.

## The same tests on commit `19363fb`

The scenarios, their loads and their limits are unchanged. Each ran once with 100 validators on 16 cores, while a promise check used the other 16.

| Command or scenario | Result |
|---|---|
| `byzantine`, 100 apps, 30 s | Passed: 2,272 certified, 0 failed; p99 391 ms |
| `wipe-all`, 20 apps, 3 s | Passed: 870 certified, 0 failed |
| `wipe-all-byzantine`, 10 apps, 3 s | Passed: 624 certified, 0 failed |
| `lost-lock`, 10 apps, 1 s | Passed: 2,457 certified, 0 failed |
| `bit-flips`, 2 apps, 30 s | Passed: 23 certified, 0 failed |
| `full-disk`, 8 apps, 30 s | Passed: 38 certified, and 1 failed as intended |
| `adversaries`, 10 apps | Passed: 534 certified, 0 failed |
| `app-crashes`, 10 apps | Passed: 111 certified, 0 failed |
| `certda-testkit simulate`, seeds 0 to 19,999 | No failure |
| `scripts/mutations/run`, on `b6faf5a` | All 16 mutations were caught |
| `fuzz/run 60` | 15 targets clean |
| The model check with `--include-ignored` | Seven scenarios passed. The one with three wipes was stopped after 9 minutes, twice |

## The same tests on commit `171dacc`

The scenarios, their loads and their limits are unchanged, and the test kit's Byzantine validators now lie during their own catch-up too. Each ran once with 100 validators on 30 or 32 cores.

| Command or scenario | Result |
|---|---|
| `byzantine` | Passed: 2,506 certified, 0 failed; p99 1,089 ms, against 391 ms above. We did not look for the cause |
| `wipe-all`; `wipe-all-byzantine`; `lost-lock` | Passed: 936, 655 and 2,390 certified, 0 failed |
| `bit-flips`; `adversaries`; `app-crashes` | Passed: 14, 496 and 101 certified, 0 failed |
| `full-disk` | Passed: 33 certified, and 2 failed as intended |
| `certda-testkit simulate`, seeds 0 to 19,999 | No failure |
| `fuzz/run 30` | 15 targets clean |
| `scripts/mutations/run` | Stopped for lack of time after 7 of the 17 mutations, which were all caught |

## Completion, chained votes and replacements

The checker became stricter first: heads may not lag, ancestors are final, an app with a missing log may sign a sibling only with
valid denials, and holders are counted by asking for fragments. One 32-core machine ran everything, beside compilers, simulations and
other networks that took most of it. Each run was made once.

### 1,000 lost directories

Product at `d298532`, test profile, load average 50 to 270. The trace has this line for each of the apps 0 to 19:
`{"at_ms": 0, "op": "crash_app", "app": 0, "mode": "lost_directory", "count": 50, "size": 4096}`.

`certda-testkit run --trace FILE --validators 7 --request-quota 400 --dir DIR --json`

| Kills | With several headers in flight | Most in flight | Validator restarts | Posts certified, failed | States read back | Violations |
|---|---|---|---|---|---|---|
| 1,020 | 525 | 64 | 229 | 49,930, 0 | 67,735 | none |

No chain was blocked, no reader found an equivocation, and no gateway signed two ordinary siblings. The 20 apps shared the restarts, one at a time.

**The first state is the exception.** An empty log beside an empty chain looks like a new app, so the writer signs without denials. With 4 validators: header X at
sequence 0 reaches only validator 0, the log is deleted, validator 0 is unreachable while the next gateway asks for the head, and Y reaches
all. Y is certified, and `audit replay` reports an equivocation. That was done by hand; the random kills did not hit it. Signing every app's first
header as a replacement should close it, at one more round trip and a blob certificate for each new app. It was not tried.

### Wipes beside abandoned uploads

Product at `b30a5ee`, release build.

`certda-testkit run --scenario abandoned-uploads --validators 100 --apps 10 --abandoning-apps A --vote-window 3s --dir DIR --json`

| A | Load average; the validators' cores | Result | Hidden blobs on all honest validators |
|---|---|---|---|
| 0 | Up to 550; 6.4 | Passed: 2,526 certified, 0 failed. Regained in 23.5 s at the median and 55.6 s at most. The first batch was ready after 10.8 s | 7, the slowest in 52.0 s |
| 30 | 320 to 475; 6.7 | **Failed:** the first batch was not ready after 124 s. After 104 s one validator had regained every blob, and another 177 of 212 | Of those that had spread by then, the slowest in 29.5 s |
| 30, again | 340 to 360; 5.8 | **Failed** likewise, with one validator at 208 of 209 blobs | Likewise, 22.6 s |
| 30, with `--request-quota 4` | 380 to 560; 7.2 | **Failed** likewise | Likewise, 55.0 s |

No honest post failed in these runs, and the checker found no violation. **The target of twice the time is missed at 100 validators**, by about ten times
for the first batch. These runs do not show whether it is met with enough CPU. Two mechanisms add up:

- *Repair yields to every vote.* `vote_delay_seconds` was 0.065 to 0.166, and above 0.026 a repairer pauses the full second before each batch.
  Repair ran at about two blobs a second. Abandoned uploads raise that signal like any write, so on a saturated host certified repair does wait for
  unproved work. Completions pause too: after two minutes `completions_total` was 0 to 6, and `overdue_votes` 1,250 to 2,044.
- *`ready` waits for the holder timeout.* An upload on `k - 1` validators cannot be ruled out beside one liar that is silent or claims it. With 7
  validators and 3 such apps, four wiped validators regained their blobs in at most 15 s, and were `ready` after 69 to 75 s.

The same attack fits the machine with 31 validators: 6 liars, 4 wiped at a time, and waits for `repaired` and `voting` instead of `ready`, so that both
histories have about the same length. The two runs were simultaneous, at a load average near 280. Both passed.

| Abandoning apps | Seconds until each batch served every blob | Hidden blobs, and the slowest | Uploads offered, accepted |
|---|---|---|---|
| 0 | 4.9, 4.2, 3.7, 3.9, 3.6, 4.5, 3.5 | 7, in 6.2 s | |
| 30 | 7.6, 6.0, 6.8, 6.1, 8.3, 16.9, 4.8 | 214, in 17.4 s | 108,074, 23,161 |

That is 2.0 times in total, and above twice for two of the seven batches.

### Other scenarios at 100 validators

Product at `b30a5ee`, release build.

| Scenario | Apps, window | Result |
|---|---|---|
| `hidden-chains` | 4, 3 s | Passed: 98 certified, 0 failed. No head or replay was pending, and 34 hidden blobs spread within 11.4 s |
| `byzantine` | 10, 30 s | Passed: 257 certified, 0 failed. This is a tenth of the earlier runs' load |
| `wipe-all-byzantine` | 10, 3 s | Passed: 1,530 certified, 0 failed. Batches were ready after 9 to 30 s |
| `wipe-all` | 4, 3 s | Passed: 230 certified, 0 failed |
| `app-crashes` | 2, 30 s | Passed: 75 certified, 0 failed |

The load average was 290 to 394. Not run at 100 validators: `adversaries`, `lost-lock`, `bit-flips`, `full-disk`, `pipelining` and `lost-directories`.

## Tests of faults beyond the assumptions

Each shows an outcome that the [fault model](../docs/fault-model.md#beyond-the-assumptions) states.

| What happens | Outcome | Test |
|---|---|---|
| More than f disks are lost, with every correct signer of a blob whose certificate was never submitted | By its id it reads as not found | `after_the_loss_of_all_its_signers_*` |
| At least q validators lose their latest states, as in a restore from backups | Repeated posts restore the blobs and the last state only. Replays and `audit availability` exit with 3 until the others expire | `a_state_below_the_head_*` |
| A quorum's clocks were ahead under an earlier release, which then deleted a blob early | By its id it reads as not found, and by its certificate as unavailable | `a_blob_that_an_earlier_release_*` |
| A validator is rolled back without `--recover` | It tells a new writer that it has no binding lock on a header that it signed, and counts among the f | `after_an_undetected_rollback_a_validator_*` |
| The same, to a snapshot from before its first start | It can be `ready` without a blob that it signed in the last vote window, until completion restores the fragment | `after_a_rollback_to_before_*` |
| A gateway has another network's file, and that network's id as `--network-id` | Valid Alt-DA commitments of version 0 get 418 | `a_network_id_from_the_wrong_file_*` |
