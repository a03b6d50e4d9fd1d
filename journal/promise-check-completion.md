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
