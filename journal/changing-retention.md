# Changing the retention

## Problem

The retention was fixed at the creation of a network. [Rule V7](epochs.md#revocation-delegation-and-retention) lets an amendment change it:
a certificate's promise is the retention of its own epoch, and a validator keeps everything by one horizon.
About 60 places read the retention. They ask four different questions, and each now has one function in `certda-core`'s `retention.rs`.

| Question | Answer | Used by |
|---|---|---|
| Until when is this certificate's blob promised? | `compute_promise_end`: its epoch's retention | `retained_until_ms`, and the repair of lapsed blobs. The contracts have the same rule |
| May a reader say `Expired`? | `is_expired`: that promise has ended, and so have those of the earlier epochs, each counted from the earlier of the timestamp and that epoch's amendment | Readers, gateways, auditors, exports |
| What does a validator keep, compare, complete and repair? | `RetentionSchedule`, which the store owns | The store's horizon and index filter, the validator's cutoff |
| Does a later timestamp outlast an earlier one? | `has_expiry`: epoch 0 has a finite retention | Renewals, claims, coverage |

## Choices

| Question | Options | Chosen |
|---|---|---|
| The horizon after a longer retention | Keep it where it is, until the longer retention reaches it. Or lower it | Lower it, before the epoch is published. An isolated validator's horizon has passed blocks of the new epoch, and a completion in the new epoch can have any old timestamp. A clock that is set back already takes this path. It costs each validator one full comparison |
| Finite to unlimited | Switch to the code without expiry. Or use a period that never ends | The second. The first takes any stored certificate as coverage, also one whose blob the others have deleted, and fetches no `last_expired` |
| When an epoch ended | The time of the amendment's sync, as V7 says. The amendment's timestamp. Or a later time, recorded in the background | The last: the agreed time plus its largest lag, once the validator has compared its inventory and stores no later certificate. The own clock may be a day behind at the sync, and a hidden amendment's timestamp any time earlier than the last vote. Without a record the longer retention stays |
| Which clock ends the longer retention | The validator's deletion time. Or the store's proven time | The second. Just after a start the first is the own clock |
| A recovered directory | Keeps the longer retention from its start, as V7 says. Or bounds the epoch's end by the timestamp of the amendment after the next | The first. The bound is sound with honest keys, but leaked ones can sign that amendment again with an earlier timestamp. So a new disk may need the old size, once |
| A reader, between the end of a short promise and that of an earlier long one | `Expired` if the fragments are gone, as V7 says. Or `Unavailable` | The second. Validators still keep everything then, and a later state's expiry is also the evidence for an earlier state's |
| A missing blob past its own promise | Only stop waiting for it, as V7 says. Or also stop repairing it | It leaves the missing list once its holders and the silent validators are fewer than k, which rules out a hidden promise. After a change to unlimited it would otherwise be retried, and never denied, for ever. If that cannot be shown, `ready` waits 60 s and repair continues. V7 would not wait while fewer than k claim it, but the silent ones may be its holders |
| A writer's limit for an idle chain | The present retention. The shortest ever. Or the shortest since it last had nothing pending | The last. The first misses a header that was dropped under a short retention, and the second stays short for ever |

## Not solved

- A lock has no epoch, so `is_vote_expired` goes by the amendments' timestamps. A lock from while a longer retention was certified and hidden reads as pending until that retention ends.
- An app's allowance for repair accumulates for the longest retention that the validator knew at its start. A restart updates it.
- The promise check on real processes draws no change of the retention.

## Tests

`repair_tests/retention_changes.rs` has 11 scenarios in virtual time, which catch nine mutations. Seeds 380,000 to 381,199 change the retention, and pass.
Three mutations survived the first scenarios. In one the reader timed out before it judged expiry, in one a later stored state was the evidence for expiry,
and in one the validator recorded the epoch's end before anything could expire. A tenth, dating the end by the own clock, survives and has no patch:
a validator whose clock is far behind does not count its inventory as compared, and so records nothing.
