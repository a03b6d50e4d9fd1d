# Simulating writers without a log

## Problem

The simulation's honest apps posted new content only, never repeated a call, and had one writer at a time. So it could not see a dropped or a doubled block, which is what a takeover risks.
An app also signs its first 128 sequences as replacements, which would have made the check for a second signed header pass in every run.

## Decisions

- An app keeps its blocks across writers, and repeats them. Each has a state root of its own, apart from deliberate copies of an acknowledged one. So the final chain shows a doubled block, and two blocks with one sequence a dropped one.
- A second signed header is allowed only if the first one's blob may have expired, whatever the signature's domain. Three seeds of four also start with a mark that ends the replacements early.
- The app supplies a pending block's bytes only in the documented waits, and in [one known issue](bugs/adopted-intent-blocks-takeover.md). Always supplying them would hide a takeover that cannot finish.
  It supplies the successors too: one block for each timeout of 6 s failed five seeds with long outages, whose pipelined headers had all expired.
- The writers' settings come from a generator of their own, so that the fixed scenarios keep their random choices. With a shifted sequence, three of them failed:
  `apps_with_a_slow_clock_*`, `later_votes_of_two_kinds_*` and `known_issue_uploads_from_an_outage_*`. They depend on their seed; why was not examined.

## Can the checks fail?

Eight faults were planted in the product, and seeds 0 to 149 ran on each.

| Fault | Failed seeds | Check or test |
|---|---|---|
| A writer does not search other writers' states for a retry | 24 | `block_doubled` |
| It takes an equal state of another writer for its retry | 14 | `block_dropped` |
| It believes an unsigned `StaleRound` | 6 | `false_preemption`, `P4_no_progress` |
| A validator accepts an intent of a lower round | 42 | `answer_to_stale_round` |
| It acknowledges an intent without storing it | 100 | `forgotten_intent` |
| The drop threshold is one too low | 0 | `no_false_promise_drops_a_signed_header` |
| A promise's intents, mark and locks are not verified | 0 | The same |
| No mark is sent | 0 | `a_sequence_that_was_reported_as_free_*` |

The last three need a kill between two steps, and then particular quorums. Failures were then aimed at the steps, and some writers lost up to f validators for life.
In 600 seeds that caught only the unverified promises, once. So the two fixed scenarios were added, and no seed has yet failed `free_sequence_taken`.

## Runs

| Code | Seeds | Failures |
|---|---|---|
| Just after `f93ba0c` | 4,000 | Two by an [adopted intent](bugs/adopted-intent-blocks-takeover.md). One by the test kit, which took `Expired` for a permanent error in the retry of an expired state |
| Before `e510739` | 1,000 with long outages | Ten by `forgotten_intent`. The three that were examined had an expired prepared intent, which a validator may omit, so the check now allows that |
| `dc8fc6b`, with aimed failures | 2,000 | Two by [renewed fragments](bugs/takeover-renews-last-fragments.md). The app now supplies the bytes in that documented wait |
| `c976ff2` | 3,000 | None |
| `c976ff2` | About 500 with long outages | An [outdated head](bugs/expired-head-is-never-learned.md), and a [misleading timeout](bugs/repeated-promises-hide-missing-block.md) |
| `3418186` | 3,000, and 300 with long outages | None |

No seed dropped or doubled a block, accused an honest app, or forked a chain. The fixed scenarios found a [livelock](bugs/takeover-wait-refuses-next-block.md), and the runs on processes a [starved writer](bugs/busy-writer-starves-another.md).
