# Results of the promise check on wire version 1

These are the run reports that docs/promise-check.md held, and the method of that time. All precede chained votes and completion.
[promise-check.md](promise-check.md) and [promise-check-one-machine.md](promise-check-one-machine.md) have the analysis.

## Full check

Commit `2436f1f` ran for 1,830 s at nominal load on 100 validator machines of 2 cores, 20 load hosts of 4 cores
and one auditor. They were virtual machines of unequal speed, linked by tunnels that use their cores. The
retention was 5 minutes, so data expired from the sixth minute on. No later commit has had a full check, only a [reduced one](#reduced-check)
and [two on one machine](#checks-on-one-machine).

**The check failed on time limits and availability, with 909 reports. No write was lost, and no result was wrong or in conflict.**
The product caused 28 of the reports. The other 881 coincide with a network fault of the hosting platform.

| Promise | Result |
|---|---|
| P1 Saved | Held. All 549,000 blocks were read back, and those still retained again after the last fault |
| P1 Readable with at most 33 faulty | Held for blobs, heads, states and replays. Blob reads took p50 48 ms and p99 2.1 s. **Violated by 3 availability audits** |
| P2 One result | Held. 61,569 blobs were read by several clients. 63 were invalid encodings, three of 16 MiB, and all 593 distinct proofs are valid |
| P3 One state | Held, over 1,034,123 distinct certificates, all with valid signatures |
| P4 Progress | Every block was certified. Outside outages and their backlogs, p50 was 26 ms and p99 188 ms. **890 writes took over 10 s** |
| Resumption within 5 s | Held after the power losses (3.1 and 2.2 s) and the 31 s partition (1.0 s). **Violated by 11 of 300 apps after the 46 s partition** |
| Distinct read results, heads' sequences, idempotent retries | Held |
| No vote with a wrong clock or lost locks; invalid requests refused | Held |
| No validator exits or stalls; `ready` until the next start | No process exited. **One validator was unreachable from the auditor for 20 s** |
| Recovery within 240 s; no repair backlog at the end | **Violated by one recovery of 306 s, and by three backlogs.** At the end all validators were `ready`, and the 67 honest ones held all 485 sampled blobs |

An honest validator's resident memory was 73 to 96 MiB near the end of the load. Its highest sampled peak was 254 MiB.

### Violations

| Reports | Cause | What happened |
|--:|---|---|
| 21 | Product | After the 46 s partition, 11 apps of one gateway resumed late: ten after 14 to 15 s, which also broke the 10 s limit, and one after 5.4 s. The ten had a call that began 16 s before the heal and failed 14 s after it, naming half of the validators as unreachable. The gateway's other apps were using those validators by then, and the retry succeeded at once |
| 3 | Product | `audit availability` exited with 3 because its listing was incomplete, 1, 34 and 3 s after a quorum was back from a power loss on all validators. It found no unavailable blob. With 11 Byzantine peers, most validators stayed `repairing` for a minute or more |
| 1 | Product | A wiped validator was `ready` after 306 s. A power loss on all validators and the 46 s partition interrupted its recovery. The ten that were wiped with it had finished before those |
| 3 | Product | Three honest validators had a repair backlog in the last poll, 30 s after the load. Up to 11 had one in each of the last 30 polls, different ones each time. Later samples showed one blob each |
| 881 | Platform | The platform listed validator 4's links as broken, at the start of the load and again while 33 others were faulty, so that every certificate needed its vote. On three load hosts, 880 writes took 10 to 29 s. The auditor could not reach it for 20 s, while a standby host got every answer. Its machine was replaced |

Each of the product's violations led to fixes with regression tests: `843c4d6` for the resumption, `9706311` and `77b379b` for the audits, and `477859a`,
`774e755` and `b6faf5a` for the recovery and the backlogs. The last one takes blobs that repair has given up out of the reported backlog. The [reduced check](#reduced-check) of the fixed code had no report, but whether they clear the reports at nominal load is unknown.

The fault log excuses only a machine that the platform lists as down, by a [rule](promise-check.md#the-rule-for-a-lost-machine)
fixed before the run. None was, so the broken links excuse nothing.

### Near misses

- After the second power loss on all validators, writes took about 1 s each, so every load host was still 15 to 17 s behind its
  schedule 49 s later. Blob reads then took up to 22 s of their 30 s timeout.
- After the 46 s partition, the slowest app of the other 19 gateways resumed in 4.8 s.
- One validator recovered 239 s after a power loss, with its machine's replacement and both outages in between.

Apart from the violations, outages, their backlogs and the recorders' late start, no write took over 1 s.

### Recovery from a lost disk

Times count from the validator's start. It refills up to 90,000 blobs while the load goes on.

| Loss | Validators | Byzantine peers | Votes after | `ready` after |
|---|--:|--:|--:|--:|
| Backup restored | 11 | 0 | 42 to 43 s | 52 to 82 s |
| Backup restored | 11 | 11 | 42 to 44 s | 105 to 108 s |
| Disk wiped, during the first restore | 11 | 0 | 42 to 43 s | 78 to 124 s |
| Disk wiped | 33 | 0 | 42 to 46 s | 97 to 101 s |
| Disk wiped, with 11 more cut off for 35 s | 11 | 11 | 41 to 45 s | 142 to 149 s; one 306 s |
| Machine replaced, twice | 1 | 0 | 43 and 46 s | 69 and 67 s |
| Machine replaced, and wiped again 16 s later | 1 | 11 | 59 s | 163 s |
| Machine replaced, before a power loss on all and a 50/50 partition | 1 | 11 | 42 s | 187 s |

### Counts

| Calls | Count | Results |
|---|--:|---|
| Blocks | 549,000 | All certified, 73,200 of them in two calls. Attempts that were retried: 597 of unknown outcome and 10 unavailable, all overlapping an outage, and 5,489 to a killed gateway |
| Repeated, conflicting and gap writes | 10,961 | 4,283 same state, 4,435 `conflict`, 2,204 `sequence_gap`, 39 retryable errors |
| Blob reads | 745,042 | 737,415 bytes, 1,509 invalid encoding, 4,783 expired, 933 not found by id after expiry, 9 pending, 393 unavailable by id after expiry or beyond the bound |
| Head and state reads | 144,502 | 56,859 certificates, 81,583 not found, 5,993 pending, 67 unavailable beyond the bound or of a dishonest app |
| Replays; availability audits | 1,274; 75 | Findings only for dishonest apps. Five audits were unavailable, two of them beyond the bound |
| Dishonest apps | 263 | They obtained 125 certificates. No honest validator accepted one of their 280 invalid requests |

Faults overlapped. The schedule had exactly 33 validators faulty for 685 s, and its outages beyond the bound took 103 s.

| Fault | Validators in each injection | Duration |
|---|---|---|
| Power loss, with unsynced writes dropped | 11, seven times, once on full disks | 5 to 25 s |
| Pause | 11, three times | 20 to 30 s |
| Two-way partition | 11, 22 | 30 to 35 s |
| One-way partition | 33 outbound, 33 inbound, 11 outbound | 25 to 35 s |
| Machine replaced, with an empty disk | 1, four times | 6 to 38 s, and the recovery |
| Disk wiped | 11, 33, 11 | The recovery |
| Backup restored, on about half with `--recover` | 11, twice | The recovery |
| Slow disk: 20 operations and 2 MiB a second | 11, twice | 40 to 45 s |
| Full disk | 11, twice | 40 to 45 s |
| Clock wrong by -60 s, +60 s or +1 day | 11, twice | 40 to 45 s |
| Byzantine, all 13 behaviors | 11, then 33 | The last 18 minutes; the last 4 |
| App crash: SIGKILL of a gateway with 15 apps | 5 gateways, eight times, once while all validators were down | 2 s |
| Beyond the bound: power loss | 100, twice | 11 and 16 s |
| Beyond the bound: 50/50 partition, of load hosts too | 100, twice | 31 and 46 s |

## Reduced check

Commit `19363fb`, which has those fixes, **passed a reduced check with no report. That does not replace the full check**: it had 2.7% of the nominal blocks
and 0.7% of the bytes, so it says nothing about time limits at nominal load. A wiped validator refilled about 2,400 blobs instead of 90,000.

| | |
|---|---|
| Machines | 100 validators on 10 virtual machines: nine of 3 cores with 11 each, and one of 1 core. Two load hosts of 1 core, and one auditor |
| Load | 8 apps, each with one block of 128 KiB a second, for 1,830 s. The retention, the checker and its limits were unchanged |
| Writes | 14,640 blocks, all certified and read back. Outside outages and their backlogs, p50 27 ms, p99 165 ms and at most 0.9 s. 304 repeated, conflicting and gap writes |
| Reads | 44,615 of blobs, 17,284 of heads and states, 1,250 replays and 77 availability audits. Eight reads of an expired id were unavailable; so were seven of a head and one replay, beyond the bound |
| Dishonest apps | 263, with 63 invalid encodings, three of 5 MiB. All 31,039 distinct certificates and 235 proofs of the run are valid |
| Resumption | 3.1 s after each power loss on all validators; 1.2 and 0.8 s after the partitions of 30 and 45 s |
| Recovery | 43 to 52 s after a disk loss, or 90 s with a second one in between. At most 30 s after any other fault. No honest validator had a backlog in the last 30 polls |

| Faults within the bound | Injections, on 11 validators unless noted |
|---|---|
| Power loss; pause | 7; 3 |
| Two-way partition; one-way partition | 2 (11 and 22); 3 (33, 33 and 11) |
| Machine replaced; disk wiped; backup restored | 3 (1, 11 and 11); 3 (11, 33 and 11); 2 |
| Slow disk; full disk; wrong clock | 2 each |
| Byzantine, all 13 behaviors | 11 for the last 19 minutes, and 33 for the last 4 |
| SIGKILL of a gateway with 4 apps | 8 |

Exactly 33 validators were faulty for 583 s. Beyond the bound, two power losses on all validators and two 45/55 partitions took 101 s.
The [journal](promise-check.md#preparing-the-fifth-run-a-reduced-one) lists how the schedule was adapted to shared machines, and how little the run shows about each fix.

## Checks on one machine

Commit `171dacc` **passed two reduced checks of 1,830 s, with no report. They do not replace the full check**: one has all validators and little load,
the other gives a few validators their nominal load. They ran once each, at the same time, on 16 virtual cores each of one AMD EPYC machine.

| | 100 validators | 10 validators |
|---|--:|--:|
| Apps, each with one block a second | 20, of 512 KiB | 300, of 60 KiB |
| Blobs that a wiped validator refills | 6,000 | 90,000 |
| Blocks, all certified and read back | 36,600 | 549,000 |
| Repeated, conflicting and gap writes | 712 | 11,061 |
| Reads of blobs; of heads and states | 72,861; 31,107 | 692,004; 34,493 |
| Replays; availability audits | 850; 76 | 1,150; 85 |
| Certificates; proofs, all valid | 73,602; 248 | 1,002,212; 247 |
| Writes outside outages and their backlogs: p50; p99; slowest (limit 10 s) | 37 ms; 462 ms; 1.9 s | 14 ms; 208 ms; 1.3 s |
| Slowest resumption (limit 5 s) | 4.4 s | 1.6 s |
| Slowest recovery (limit 240 s) | 167 s | 113 s |
| Honest holders at the end, of each of 6 hidden blobs and of the proofs of 3 more | 67 of 67 | 7 of 7 |
| Byzantine behaviors | All 13 | 8 |

Each run had 264 dishonest apps, with 63 invalid encodings. The [schedule](../checks/promises/promise_check/one_machine/schedule.py) and the limits are those of the full check.
With 10 validators, one takes the place of each group of 11.

| Faults | Injections in each run |
|---|---|
| Crash; pause | 7; 3 |
| Two-way partition; one-way partition | 2; 3 |
| Machine replaced; disk wiped; backup restored; full disk | 3; 3; 2; 2 |
| Start of a group with other Byzantine behaviors | 11, on three groups |
| SIGKILL of a gateway; upload abandoned at f validators | 8; 3 |
| Beyond the bound: crash of all; partition into halves | 2; 2 |

| They omit | So they cannot show |
|---|---|
| 100 validators and nominal load together | Overload, or whether the full check's recovery of 306 s is fixed |
| Real disks: a crash keeps unsynced writes, and no disk is slow | A missing sync, or a stall behind one |
| Clock skew | Votes with a wrong clock |
| Separate machines: there is no network delay, and all processes share the cores | Latency during a large repair, which saturates the cores |
| With 10 validators: `lying-repairer`, `repair-flood`, `wrong-index-fragments`, `catch-up-lies` and `invalid-votes` | Their effect at nominal load |

[journal/promise-check-one-machine.md](promise-check-one-machine.md) has every run, the failed ones too.

## Method

| Client | Interface | Does |
|---|---|---|
| 300 honest apps | A gateway on each load host | One incompressible 512 KiB block a second each, open loop, retried until certified. 40 use two calls. 2% of the writes are repeated: unchanged, with other content, or at a gap |
| Readers | A separate, read-only gateway on each load host | Read every block at 50% to 75% of the retention, and samples at once, around expiry and after it. Read the heads, blocks and future states of other hosts' apps, dishonest ones too. After the load, read every unexpired block again |
| Auditor | The command line | `status` every second, for states, repair backlogs and memory; `head`, `get`, `audit replay` and `audit availability` throughout |
| The auditor, at the end | The wire protocol, through `openssl s_client` | Asks each validator for its fragment of every unexpired blob of the dishonest apps, and of their proofs. An audit cannot list a blob whose certificate is hidden |
| Dishonest apps | `certda-testkit dishonest-app` | All 12 behaviors in turn, each with a new key, and three invalid encodings of 16 MiB. Their certified blobs are read four times |

The checker shares no code or cryptographic library for BLS or erasure coding with the product. It parses every
certificate and verifies every signature with arkworks, and verifies every proof with its own
Reed-Solomon decoder. `.ci/promises` tests it against the published vectors, and shows that each check can fail.

The fault log decides when more than 33 validators were faulty. A wiped or restored validator counts
until it votes (for writes) or is `ready` (for reads), and a Byzantine one from its first such behavior on. Beyond that bound only the time limits and
unavailable results are excused. After a power loss, a quorum is back when the 67th honest process is
launched, so its start-up counts toward the 5 s. After a partition, it is back when the last host's filter is removed.

Checking the full check's record took 3 minutes on 24 cores.
