# Finishing the model check with three wipes

## Problem

The scenario with three wipes had been stopped after 280 s, and twice after 9 minutes. A state held every vote ever
cast, so each further second of the scenario multiplied the states by the ways to vote in it.

## Options

| Option | Result |
|---|---|
| Compact hashing | Already there: stateright keeps 64 bits for each visited state. Time was the limit, not memory |
| Symmetry between validators | Not built. It gains at most 6 times with three honest nodes, and `CatchUp` holds peer indexes in private fields, so the product would need a renaming method for the test alone |
| Merging the votes of timestamps at which nobody can vote any more | Chosen. It was enough |

| Scenario | States before | After |
|---|---|---|
| A rollback | 46,192 | 15,214 |
| A wipe, with submitted certificates | 177,712 | 110,071 |
| A crash and a wipe | 2,344,151 | 1,337,996 |
| Three rollbacks during a full pass | 183,695 | 183,695 |
| Two wipes | 7,252,793 | 1,335,670 |
| A wipe, with skewed clocks | 21,689,193 | 628,352 |
| A wipe, 7 validators | 18,224,686 | 7,478,681 |
| Three wipes | unknown | 25,893,175 |

Three wipes took 50 s and 73 s on 8 threads of a shared machine (384 s and 405 s of CPU time, 310 MB), and passed.

## Soundness

The reduction asks the product's `handle_proposal` which timestamps are still open. Assuming the vote window
instead would have hidden the `no-vote-window` mutation.

The committed test compares the reduced search with the reductions of all states of the full one, on three small
scenarios. Run once on four real ones (the rollback, submitted certificates, the crash and wipe, two wipes), it also found equal sets.

The old symmetry between the two headers allowed only header 0 while no vote was recorded or unsynced. That
is wrong once votes are dropped. By reading, it also had a gap before: a peer can adopt the lock of an unsynced vote that a crash
then loses. The symmetry now ends at the first accepted proposal.

The four mutations that the model check caught are still caught. Skewed clocks now run by default and add `no-wait` and
`one-clock-allowance`. Three wipes alone catches `no-vote-window`, `quorum-minus-one` and
`full-pass-peers-minus-one`, each within 2 s; the other mutations were not run against it.

## Findings of the [reviews](independent-reviews.md)

- **Review 7, finding 5** (by the code). The model check's reduction probes the open timestamps with an empty `AppState`, and only three small
  scenarios checked that a lock reopens none. A mutation that lets a lock skip the vote window was caught all the same. *Outcome:* Every scenario now
  asserts it.

## Checked by the [reviews](independent-reviews.md)

- **The reduction (`634bd65`).** Only `find_signers` reads the votes, and no node's state depends on them. A closed timestamp gains no vote, since
  unsynced votes keep it open. Only whole quorums move to the common timestamp, so they cannot combine into a false one. Merged states therefore have
  the same actions and verdicts. (Review 7)

## Chains and replacements

A tree of headers multiplies the states above by each validator's set of locks, so it has two models of its own.

| Reduction | Why it is sound |
|---|---|
| A full pass is one step, and closes all open votes | The first model checks rounds, clocks and boot ids. Votes that are cast during the wait can be cast before the wipe instead |
| The dishonest app always has denials, and no fence applies | That is more than any app can get, so P3 is shown not to depend on denials. It includes their replay |
| Nodes are sorted | These models have no `CatchUp`, so no state holds a peer index |
| Each distinct `AppState` is a number, and each result of a rule is cached | The rules are pure. A node is then a few integers, and no header is hashed twice for one state |
| Only the signers of a header's first certificate are tracked | They alone must keep it from a rival, and the chain invariant covers every certificate |

The search is a small breadth-first one, not stateright's: the cache needs `&mut self`, and "a certificate stays reachable" needs
the graph's edges, since stateright's `eventually` is about all paths. Two lost chains of two headers each exceeded 5 GB, so
each loss is checked with a chain in turn.

The first set of scenarios missed `loss-lock-not-strengthened`, which needs a restart before a snapshot. It caught
`saturation-without-abstention` only by a unit test, because the app had no rival to propose at the saturated sequence. Both have a scenario now.

## The three models, and their scenarios

### One sequence

`model/` searches every interleaving of one app's two headers with crashes, wipes, rollbacks, clocks and catch-up rounds.
It checks that at most one header is certified, and that a correct signer of a certificate refuses the other header.

| Scenario | Validators | Byzantine | Distinct states | Runs by default |
|---|---|---|---|---|
| A rollback | 4 | 0 | 16,670 | yes |
| A wipe, with submitted certificates | 4 | 1 | 110,071 | yes |
| A crash and a wipe | 4 | 1 | 1,372,694 | yes |
| Three rollbacks during a full pass | 7 | 1 | 183,695 | yes |
| Two wipes | 4 | 1 | 1,347,514 | yes |
| A wipe, with skewed clocks | 4 | 1 | 628,352 | yes |
| A wipe | 7 | 2 | 7,478,681 | no |
| Three wipes | 4 | 1 | 26,299,143 | no |

The last two take about 5 minutes together on 3 cores of a shared machine.

Once no validator can vote at a timestamp any more, the search keeps only the signers of that timestamp's
certificates, which is all that the rules and the properties read. The counts are of such states. A test checks on three
small scenarios that this reaches exactly the reductions of all states. Visited states are kept as 64-bit hashes, so
a collision could hide one: the probability is about 2 × 10^-5 in the largest scenario.

### Chains

In `chains/`, a dishonest app proposes a tree of headers, hides certificates, and has denials for every sequence.
Byzantine validators report any signed locks to catch-up. A full pass is one step. In every state:

- all certified headers lie on one chain;
- a correct signer denies no sequence up to its certificate's, and `may_have_voted` holds for the header and its ancestors,
  so a header that q answers lack has no certificate;
- each of those headers has a submitted certificate, or is kept by q validators, less the Byzantine ones and the lost disks.

| Scenario | Headers | Validators | Byzantine | Distinct states | Runs by default |
|---|---|---|---|---|---|
| Two restarts | 7 | 4 | 1 | 341,649 | yes |
| Two wipes and a restart | 5 | 4 | 1 | 609,467 | yes |
| Two wipes or restores | 4 | 4 | 1 | 361,443 | yes |
| Two wipes or restores, and a restart | 2 | 4 | 1 | 11,398 | yes |
| Saturation by siblings, three wipes | 3 | 4 | 1 | 142,876 | yes |
| Saturation by unknown branches, heads during a merge, two wipes | 3 | 4 | 1 | 366,620 | yes |
| Two rollbacks in turn, and a restart | 3 | 4 | 0 | 144,251 | yes |
| Saturation by unknown branches, heads during a merge, three wipes | 3 | 4 | 1 | 1,601,381 | no |
| Saturation in a tree of depth 3, two wipes | 5 | 4 | 1 | 5,435,139 | no |
| Two rollbacks to a snapshot, and a wipe | 3 | 4 | 0 | 4,777,447 | no |
| A rollback and a wipe | 3 | 7 | 1 | 3,656,626 | no |

### Lost logs

In `replacement/`, an honest app loses its log at any moment, and any earlier proposal can reach any validator later.
No validator may find an equivocation, and from every state the app's own steps must lead to a certificate for its new chain.
Validators are correct and keep their disks, and each run of the app posts new blocks.

| Headers in flight in each run | Validators | Restarts | Distinct states | Result | Runs by default |
|---|---|---|---|---|---|
| 2, 2 | 4 | yes | 471,553 | Never blocked | yes |
| 1, 1 | 7 | yes | 120,298 | Never blocked | yes |
| 1, 1, 1; a replacement's blob is certified first | 4 | yes | 267,545 | Never blocked | yes |
| 2, 1, 1 and 1, 2, 1; likewise | 4 | no | 1,402,738 and 643,019 | Never blocked | no |
| 1, 1, 1; a replacement in one call | 4 | no | 65,340 | Can be blocked: two headers have more than f holders together | yes |
| 1, 1 | 5 | yes | 6,619 | Can be blocked: a header has more than f holders and fewer than k | yes |

Each ignored scenario of these two models takes up to 2 minutes and less than 5 GB. Neither model has retention,
the settlement of unresolved votes, or ancestors that leave the vote window.
