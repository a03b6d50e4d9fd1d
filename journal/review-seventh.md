# Seventh review of the code

A model that wrote none of the code reviewed `d505abb..8415be6` against S1 to S13 and P1 to P4. It read every change to product code, the code
around it, and every change to an existing test or to the promise check. It skimmed the new format fixtures, and did not read the
wire vectors' values, the new text of `docs/wire.md` and `docs/formats.md`, or the new Python tests. It did not run the promise check.

It found no defect that loses data or returns a wrong result with at most f faulty validators, and no panic from input.

## Findings

| | Confidence | Finding | Outcome |
|---|---|---|---|
| 1 | Reproduced | `network generate --hosts` printed the first line of a token file, or of a key file that begins with its seed. Eight other ways to name a wrong file printed no secret, for eight forms of it | Fixed in `db1caa7` |
| 2 | Reproduced | Since `1d6c5b9`, a validator with an undetected rollback is `ready` before it has restored an uncertified blob that it promised: by 0.2 s with one blob and 13 simulated validators. It never denied the blob. The fault model counts it among the f, but repair.md said that it lacks nothing | Stated in [repair.md](../docs/repair.md#finding-what-is-missing). A new test covers the repair and the denial |
| 3 | By the code | A restart no longer makes `ready` wait for a promised blob that was given up. That needs fewer than `k` deliveries 60 s after a loss, which the validator's own isolation can cause too. Rescans still repair it | Stated in the same place |
| 4 | By the code | A new upload whose timestamp precedes the time of giving up, by at most the vote window, does not count in the backlog. It is still repaired, and this validator promised nothing of it | Accepted. A new test covers the repair after a new upload |
| 5 | By the code | The model check's reduction probes the open timestamps with an empty `AppState`, and only three small scenarios checked that a lock reopens none. A mutation that lets a lock skip the vote window was caught all the same | Every scenario now asserts it |
| 6 | Certain | With 10 validators, the promise check runs 8 of the 13 Byzantine behaviors. It lacks `lying-repairer`, `repair-flood`, `wrong-index-fragments`, `catch-up-lies` and `invalid-votes` | Open. That run does not replace the one with 100 |
| 7 | By the code | Validators use the parallel bisection too, for the votes on their own proofs. A comment said otherwise. It happens at most once a round, since later votes are checked singly | Comment fixed |

## Arguments checked

- **One ordered stage (`1d4eed2`).** Neither count of losses falls while the process runs, and one task records the first stage of each comparison, in order.
  So the greatest pair is the current one. Each stage was already set only after the earlier ones. One difference is an improvement: a slow
  caller can no longer overwrite `Restored` with an outdated comparison.
- **`ready` after a loss** has the same condition as before. Damage raises its count and clears `is_restored` under one lock. After a loss of locks, no
  comparison counts until the flag is cleared. Each comparison forgets the blobs that were given up.
- **Denials (S7)** do not read `ready`, the backlog or the blobs that were given up.
- **Wipes gated on `ready`.** Within the f, `k` correct holders of a hidden certified blob are reachable during each wipe, whether or not non-signers have it.
  With 3 liars among 13 simulated validators and 6 correct holders, 13 wipes in turn each had the fragment at the first `ready`.
- **Bisection (`ceae917`).** The threads compute a pure function, take no lock, and are joined in the order of their indexes, so a seed still replays. The aggregator's
  lock is held as before. A search has at most a quarter as many threads as votes, a failed spawn runs inline, and a panic reaches the caller.
- **The reduction (`634bd65`).** Only `find_signers` reads the votes, and no node's state depends on them. A closed timestamp gains no vote, since unsynced votes keep it open.
  Only whole quorums move to the common timestamp, so they cannot combine into a false one. Merged states therefore have the same actions and verdicts.
- **Empty variables.** The gateway's token is not an option's variable, so an empty one does not turn authentication off.

## Changed tests and checks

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

## Relocation (`d2f9055`)

Another model that wrote none of the code reviewed [relocation](relocation.md) against S2, S7, S10, S11, S13 and P1. It found no loss of unexpired data.

It added a randomized store test, `relocation_model.rs`. A seed is 600 random actions: old and new records, renewals, copies that are committed late or never,
clock jumps, failed writes, power losses and a full disk. An index rebuild follows. After the fixes, seeds 0 to 11,999 pass, with 2.9 million records returned for copying.
The test has one thread and flips no bits; fixed tests cover damage and a read during a move.

| | Confidence | Finding | Outcome |
|---|---|---|---|
| 8 | Reproduced: 1 of 4,649 seeds | A state certificate that expired before its copy was committed counted as moved. It left the log without raising `last_expired`, so this validator could neither serve the state nor show its expiry | Fixed: it is read again |
| 9 | By calculation | At 10,000 copies a second, a checkpoint that stalls for 5 s fills the backlog, which refuses votes | Fixed: relocation pauses at half of the backlog |
| 10 | Reproduced | No test failed without the condition on a provisional horizon | Test added. Tests also fail without `confirm_copies`, `follow_record`, or the horizon's condition in `record_if_expired` |
| 11 | By the code | If a tombstone replaces a relocated segment and the process stops before a checkpoint, its changes to `last_expired` are lost, until a later state of the app expires | Accepted. Only expired states are affected, and one validator's certificate suffices for a reader |
| 12 | By the code | An app that extends a promise between each read and its copy keeps the scan at that fragment. It needs a promise younger than the slack in a mixed segment, and must win every race | Open. It delays the freeing of space, and loses nothing |
| 13 | Measured | The simulation seldom relocates: 13 records in the quick set, and 60 in 600 seeds. The mutation `release-without-copy` survives 3,000 seeds | Open. Ten store tests catch it, but no test with several validators checks the copies |

## Its fixes (`4025d65`, `171dacc`) and the disk check (`2002545`)

A third model that wrote none of the code only read these: it built nothing and ran no test. It found no loss of data, panic or endless loop.
The rescan of an expired certificate ends, since the index holds none below the horizon. Smaller segments add at most one checkpoint a second, and larger existing ones stay readable.

The promise check has one more rule, and no other changed. For 100 validators, the default schedule, retention (300 s) and disks (320 MiB) are the same.

| | Confidence | Finding | Outcome |
|---|---|---|---|
| 14 | By the code | `writable_bytes` is up to a second old, and a released segment stays until a checkpoint. So consecutive relocations can copy 40 MiB against one measurement, and fill a disk with less free space. Votes are then refused until a checkpoint, or until expiry if a segment was half copied | Open. It needs several mixed segments under 20 MiB of live data each, and loses nothing |
| 15 | By the code | Rollover is checked once a second, so a segment exceeds a 32nd of the disk by a second of writes. No test covers `compute_segment_bytes` | Open. The condition on free space uses the actual length |
| 16 | By calculation | With the default load and 100 validators, 320 MiB is 3.4 times the honest apps' retained 94 MiB. So `check_disk_space` would probably pass there without relocation | Open. The run with 10 validators, at 1.8 times, is the one that tests it |
