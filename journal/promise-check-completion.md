# The promise check for chained votes and completion

## Problem

The check passed on code that lost certified data. It abandoned three uploads in a run, allowed a head to lag by one, never
deleted an app's directory, posted one block at a time, and took a validator's `ready` and backlog as proof of repair.

## Decisions

The earlier apps, limits and fault schedule are unchanged. The new workloads are further apps.

| Question | Choice | Why |
|---|---|---|
| How does a header reach only some validators? | A TCP relay for each validator, in a network file with other addresses | A random kill leaves 1 to k - 1 holders about once in 100 times. Wrong addresses alone cannot work, since a writer first needs a quorum for its head |
| What does a restored app post? | A block one byte longer, and the lost one if that fails | The same bytes would never need a replacement. The size lets the checker regenerate either block |
| How much may a head lag? | Nothing on one clock, and 250 ms between hosts | The tolerance is now a property of two clients, not of the check |
| When are holders counted? | Every 10 s, for 5 small blocks and each hidden blob; at the end for 40 blocks and all dishonest blobs | The record holds each fragment. Sampling nominal blocks on 100 validators would add 3 MB for each |
| May the checker use `ready`? | Only to require a fragment earlier | A false `ready` is then itself a violation |
| Which overload? | An app's quota | Its expected goodput does not depend on the machine. Saturating the cores would also break the other apps' limits for a reason that is no fault |
| What if an attack has no effect? | `check_coverage` fails the run | A renamed behavior would otherwise pass silently |

## Changes to existing checks

| Change | Direction |
|---|---|
| `check_replays` had come to accept `expired` for any replay, and passed if the export yielded no block. It now requires each retained block in the export, and an exit code that matches the gaps | Stricter than either earlier version |
| A repeated, conflicting or gap write must get its verdict within the fault bound. Any retryable error used to pass | Stricter |
| An honest app's `pending` head is a violation | Stricter |
| An availability audit may exit with 3 if its only cause is pending states of dishonest apps | Looser, because the promise changed: rival locks keep a header pending. Its listing and holder counts are checked as before |
| Availability audits overlap | Each now waits 30 s for those states, which had cut their number from 6 to 3 in `run-local` |
| `check_sequence_gaps` decides on an honest write's `sequence_gap` | The same for an app with one write in flight |

## Findings

- **A gap write hung while its app kept posting.** In the first `run-local`, four of seven ended after 30 s as `unavailable`, naming all validators as
  silent. Each append restarted the 2 s gap timeout, and at the deadline the writer asked for the head with no time left. The checker passed
  that run; the outcome counts showed it. The writer is fixed, and the check is the second one above.
- **One equivocating app makes every `audit availability` wait for its timeout and exit with 3.** The fault model documents it. A monitor must
  read `pending_states` and `unavailable_count` instead of the exit code.
- **The gateway's sequence order had the same fault**, added later: any earlier write in progress restarted its arrival timeout, so a gap write
  got no answer in 60 s. `cc7aab0` counts only writes within 64 sequences.

## Runs

All ran on one 32-core machine whose load average from other jobs was 100 to 540, so a time limit says little. `run-namespaces` had 10 validators,
20 apps with blocks of 61,696 bytes, and one third of the schedule each. Build A is `b30a5ee` with the test kit's new attacks. Build B is a later
state with the writer's fix. Build C is `10398b3` with the gateway's fix. No run lost a write, gave a wrong answer or a stale head, or blocked a chain.

| Run | Build | Blocks | Lost directories | Goodput, of 40 and 20 | Reports, other than of gap writes |
|---|---|--:|--:|---|---|
| `run-local` | A | 2,156 | 23 | 40.1, 20.1 | None |
| Part 2 | A | 33,645 | 80 | 40.1, 20.7 | One late publication |
| Part 3 | A | 32,895 | 84 | 37.5, 20.7 | 312 late writes |
| `run-local` | B | 2,126 | 19 | 40.3, 19.8 | None |
| Part 1 | B | 31,141 | 93 | 39.9, 20.3 | One slow refill: 3 reports of recovery and 31 of holders |
| Part 3 | B | 32,961 | 93 | 40.1, **3.9** | Goodput, and a backlog of 83 s |
| `run-local` | C | 2,135 | 20 | 40.0, 20.0 | None, and none of gap writes |
| Parts 1 and 3, at a lower load average | `2e327d5` | 64,290 | 246 | 40.0, 20.0, twice | None, and none of gap writes |
| Part 2, on an idle machine | `1c47c97` | 33,891 | 113 | 40.0, 20.0 | 3 of recovery: a replaced validator was still catching up at the last status, 31 s after its start. The part may end too early when it runs last; not examined |

In `2e327d5` waiting states retrieve their blobs concurrently, which addresses the guess below. One passing run does not confirm it, since the collapse came in one run of two.

| Open report | What the record shows |
|---|---|
| Two-call goodput | Beside three Byzantine validators, blobs took 36 of the 40 requests a second from the first 10 s on, and states got 1.5 to 10. The recorder had 64 states in flight. A guess: once a state is 3 s behind its blob, it must retrieve it, and meanwhile new blobs take the quota |
| Slow refill | A replaced validator had a backlog of 10,461 after 92 s, and was still `repairing` after 263 s, with no other fault. It lacked 8 blobs of hidden chains. Repair yields to slow votes, so the machine's load may be the cause |
| Late publication | A hidden chain of 16 states was complete after just over 60 s, with three validators faulty. Hidden chains, and ancestors without certificates, took 5 to 60 s in parts 2 and 3; the single hidden states whose time is known took 4 to 5 s |
| Late writes | The two pipelining apps with two calls fell up to 13.4 s behind, during the overload phase. It did not recur on build B |

The check itself was wrong in four ways. The table leaves out the first three, and includes the fourth.

| Reports | Error | Remedy |
|--:|---|---|
| 12 | The recorder did not ask for blobs whose completion had extended their retention | It asks for two retentions |
| 9 | A restored app's head was pending while the fault model lets its replacement wait | Accepted in that case only |
| 47 | Part 2 ended before its replaced machine could vote | It must not be the last part |
| 23 | A validator refused fragment reads as `overloaded`, probably because one connection had over 64 | 64 on each connection. Not yet run |

Publication was first timed to the replay's start, which hid the late one. It is now timed to its end.

### Whole runs

| Build | Validators | Machine | Result |
|---|--:|---|---|
| `266bfe3` | 10 | 14 cores, half of their time stolen | 609,320 blocks; 125,538 late writes, 40 [late recoveries](bugs/slow-votes-starve-repair.md), 62 missing sampled fragments |
| `e058941` | 10 | Saturated by other jobs at times | 567 late writes, and one recovery of 245 s |
| `bad60b0`, parts 2 and 3 | 100 | Other jobs used half of the cores | 49,746 violations of progress, 63 late recoveries, 11 missing sampled fragments, and 7 others |
| `d410f05` | 10 | 12 cores of its own | Passed |
| `fece9b9` | 100 | Idle | [Three time limits missed](bugs/late-ready-at-100-validators.md) |

None violated safety.
