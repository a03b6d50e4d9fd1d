# The deterministic simulation

## Problem

Catch-up and repair were written without ever having run under faults, and their errors need rare
coincidences: a wipe, a hidden certificate and a holder that is down at one moment. Tests over sockets
play one schedule in minutes. The model check covers only the voting and catch-up rules, and none of the
code around them.

## Design

| Choice | Alternative | Why |
|---|---|---|
| Implement `Environment`, `Transport` and `Disk` on tokio's paused clock | A socket-level simulator | Those three traits already existed, and TLS would cost CPU in every seed. The price: `certda-net`'s own code is not simulated. The alternative was not built |
| Real BLS and erasure coding | Stubs | The adversaries forge signatures and fragments, and a seed still takes about 0.25 s of CPU |
| Check each vote as it leaves a validator | Judge the clients' history at the end | A history holds only what clients received. A hidden certificate, or a vote whose response was lost, is in none |
| Fail when one validator forgets a vote | Fail only on two certificates | Within the budget, a fork needs two or more signers to forget in turn. The stricter check caught each catch-up mutation but `one-round` within the 150 quick seeds in the first run. In the second, `full-pass-peers-minus-one` was left to the model check |
| A random subset of the faults for each seed | All faults in every seed | Only a few losses fit in the budget, so each kind needs seeds in which it has the budget to itself. Not measured |

With the lost validator counted among the f, 2f peers are enough for a full pass, so no seed within the
budget can tell 2f from 2f + 1. The extra peer is for f liars *and* a wipe. Six percent of the seeds
therefore exceed the budget by one wipe, and check only P2 and P3.

## Bugs that seeds found

The rates are from runs on a shared machine, in the order of discovery.

1. **A vote window no longer than the clock allowance stopped writes** (3 of 1,500 seeds). The network file
   accepted a window of 1 s with an allowance of 1 s. Validators whose clocks were 1 s ahead refused every
   proposal, and there were too few of them for the writer to correct its clock. Such a file is now refused.

2. **A wiped validator reported `ready` without a blob whose certificate was hidden** (6 of 1,500 seeds).
   Its poll for holders counted an unreachable validator as one that had nothing. It found fewer than k
   claims, and scheduled a rescan, but it also ended the comparison. An operator who then wiped the next
   validator would have destroyed the blob. The recovery loop had the same flaw: one failed attempt made it
   give the blob up.

   Waiting for a decision does not work. At n = 7, take two claims, three denials, one silent peer and the
   wiped validator itself. Either the silent peer is Byzantine and no certificate exists, or it is a slow
   holder and one denier is a Byzantine signer. The two look the same, so one silent validator and one
   abandoned upload would keep every restarted validator from `ready` for ever. The comparison now waits up to
   60 s, and only if the missing answers could change the result. A plain restart waits too, because a
   validator can restart between its full pass and the end of its repair.

3. **A damaged fragment could keep a validator in `repairing` for ever** (4 of about 2,800 seeds). A
   flipped bit put the blob in the missing list on the strength of the validator's own promise. If the
   upload had been abandoned at fewer than k validators, no repair could succeed, and nothing removed the
   entry. The missing list now holds certified blobs only. Damage starts a full comparison anyway, and that
   finds every uncertified blob that k others hold.

## Bugs found by reading the code around those

No seed is known to have failed because of these.

- A blob leaves a peer's uncertified list when its certificate is committed, but entered the peer's
  summaries up to a second later. A comparison in between saw neither. Listing now updates the summaries.
- A poll ended as soon as k claims at the *listed* timestamp were impossible, even if k claims at an
  earlier one were still to come.
- A full comparison reused the result of a poll from before the vote window had closed.
- `get_status` read the backlog before the comparison flag, so another thread could make it report
  `ready` with a backlog of zero from before the comparison.
- `tokio::sync::watch` wakes several receivers in a random order, which a seed does not control. The one
  such channel in the validator is now a `Notify`, and a Byzantine validator changes its behavior only
  when it restarts.

## Mistakes in the simulation

- A list of seeds that once failed protects little. Seed 174 exposed bug 2 under its mutation, and no
  longer did a few commits later: any change to a message's size or timing shifts all later draws.
  So each fixed bug also has a mutation or a unit test of its own.
- Two attempts to make bug 2 frequent enough for the quick set failed. With the equivocator stopping a
  holder once the wiped validator votes again, the first failing seed was 417; stopping it together with
  the wipe, 936. The first variant is kept. The cause was not investigated.
- An attack with blobs of zero bytes sent "a fragment of another blob" that was the same blob, and the
  checker blamed the validator.
- Violations printed `Instant`s, so two runs of one failing seed had different reports.

## Liars that told the truth about catching up

A Byzantine validator distorts the answers of a real one. `sign-everything` votes without that validator, which then finds its own vote in a
certificate, concludes that it has lost its locks, and refuses catch-up queries. A refusal counts toward no quorum, so it tests less than a lie.
Readers likewise do not count a state that is marked as outdated. A temporary log of every answer in seeds 0 to 999 showed how often that happened:

| Behavior | Catch-up queries refused | States marked as outdated |
|---|--:|--:|
| `sign-everything` | 945 of 4,064 | 326 of 1,428 |
| `catch-up-lies` | 0 of 2,941 | 154 of 999 |
| `false-denials` | 0 of 3,415 | 0 of 1,457 |
| `stale-heads` | 0 of 1,560 | 0 of 529 |

These four now take their page from `ListApps`, which is not refused, and mark every state as current. The check `ineffective_liar` keeps both counts at 0.
A switch in the validator that ignores the loss was rejected: it would put an unsafe path in the product. The other behaviors still refuse, and `sign-and-discard`
did so in 129 of 1,748 queries. Seeds 0 to 4,999 pass with the stricter liars.

## Completions, chained votes and replacements

The ledger now takes every ancestor of a certifiable header as final, and the header's voters as its holders. A completed state counts from
the app's timestamp for its retention, since nobody may have built the later certificate.

The first 300 seeds passed unchanged. The faults of completions came from fixed scenarios and from reading the code
([completion.md](completion.md)); random seeds reach neither quotas nor hundreds of votes. Seeds found three things in the writer:

1. **A post failed with a permanent `SequenceGap`** while the writer was still finishing the locked headers below it, one at a time. Fixed.
2. **A directory that is lost during the first state** looks like a new app's if no answering validator has the header. The writer then signs an
   ordinary rival (4 of 6,000 seeds). Denials before every app's first state would close this, at two more round trips. It is in the fault model instead.
3. **A lost window whose blobs have expired** can be neither finished nor replaced, only posted again. It is in the fault model too.

Two checks were wrong at first. A vote for the state of an invalid encoding rests on the proof's certificate, and promises no fragment. And a head may stay
pending after healing while more than `f - c` honest validators hold a header that cannot be completed.

The test of writes that arrive late lost its mechanism when the vote delay became the one load signal. Its replacement delays the commits too. With
only the link delayed by 5 s, a validator repaired 80 fragments that were on their way; before, it repaired none.

## The attacks in detail

The **forgotten-vote attack** gets a header signed by the fewest honest validators, and submits no
certificate. It then wipes, restores or crashes the signers in turn, cuts them off from the other signers,
stops a holder during their repair, and proposes a second header. It collects the first header's votes at once, at the last moment of the vote
window with the clocks furthest apart, or after the first signer has recovered.

**Abandoned uploads** reach 1, k - 1 or k honest validators, or just enough for a hidden certificate. **Chain attacks** get up to five
headers signed by the fewest honest validators. They publish none or one of the certificates, or propose a fork, ask for denials or replay old
ones while the signers are wiped in turn. The Byzantine behavior `lying-completer` repeats proposals at other timestamps and without signatures.

A development build runs 8 to 13 seeds a second on 6 threads of a heavily shared machine.

## Mutations, and the tests that catch them

`no-lock`, `no-sync-before-vote`, `no-re-encode-check`, `no-catch-up` and `no-wait` were last run on commit `e429fe2`. The others of the first table were
last run before chained votes, and the model check's entries on commit `9d9558e`. The table names the check that failed first, which depends on the seed.

| Mutation | Check that fails in the simulation | Other tests |
|---|---|---|
| `no-lock` | `honest_app_equivocated` | |
| `no-sync-before-vote` | `P1_lost_in_restart` | |
| `no-re-encode-check` | `P2_wrong_result` | |
| `no-catch-up` | `P3_forgotten_vote` | |
| `no-vote-window` | `vote_outside_window` | model check, 5 scenarios |
| `quorum-minus-one` | `P1_too_few_votes` | model check, 6 scenarios |
| `fragment-count-minus-one` | `P1_unavailable` | |
| `denials-minus-one` | | `certda-client`: `fewer_than_a_quorum_of_denials_is_unavailable` |
| `head-answers-minus-one` | | `certda-client`: `validators_that_catch_up_are_no_part_of_a_quorum`, and two more |
| `full-pass-peers-minus-one` | None in the quick set | model check, 5 scenarios |
| `restart-peers-minus-one` | `P3_incomplete_catch_up` | |
| `one-round` | | model check, three rollbacks during a full pass |
| `no-wait` | `P3_forgotten_vote` | model check, skewed clocks |
| `one-clock-allowance` | `P3_forgotten_vote` | model check, skewed clocks |
| `uncertified-in-missing-list` | None in the quick set | `certda-store`: `the_scrub_checks_merkle_proofs`, and three more |
| `release-without-copy` | `a_relocation_keeps_the_live_fragments_without_repair`. None in 3,000 seeds, which seldom relocate | `certda-store`: `random_relocations_and_faults_lose_nothing_unexpired`, and nine more |

Those for completions, heads and the writer's recovery are all caught:

| Caught by | Mutations |
|---|---|
| Quick seeds | `fence-not-stored`, `replacement-without-denials` |
| `abandoned_uploads.rs` | `no-blob-vote`, `no-overdue-limit`, `no-state-over-proof` |
| `chains.rs` | `gap-during-recovery`, `head-ignores-locks`, `no-ancestor-completion`, `no-state-completion`, `no-wait-for-predecessor`, `rival-as-ancestor` |
| `completion_load.rs` | `no-ranks` |
| `quotas.rs` | `blob-at-fresh-timestamp`, `completion-after-retention`, `completion-despite-debt`, `completion-without-signature`, `free-completion`, `free-repair`, `uncertified-blobs-in-debt`, `unsigned-without-claims` |
| `unresolved_votes.rs` | `lost-fragment-ignored`, `no-wait-for-holders`, `no-wait-for-peers`, `settlement-in-vote-window`, `unanswered-poll-as-denial` |

`scripts/mutations/run --core` runs only the patches of the core's rules, against their unit tests and the model check.
Those for chained votes and denials are all caught:

| Caught by | Mutations |
|---|---|
| `chains/` | `adopted-ancestor`, `ancestor-with-rival`, `ancestors-dropped`, `chain-without-head`, `denial-below-head`, `denial-despite-loss-lock`, `denials-override-loss-locks`, `head-ends-all-locks`, `loss-lock-not-strengthened`, `partial-saturation`, `saturation-lacks-header`, `saturation-pruned`, `saturation-without-abstention`, `unlinked-ancestor` |
| `replacement/` | `denials-override-nothing`, `no-fence`, `replacement-as-equivocation` |
| Only a unit test | `no-lock-window`, `no-pruning`, `restart-lock-as-vote`, `restart-locks-block-nothing`, `stale-ancestor` |
