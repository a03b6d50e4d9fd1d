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

## Why `Unavailable` and `Pending` are right there

Neither result asserts anything about the data, while `Expired` is final: a rollup node stops at it, and an audit may excuse the block. The premises are at most f faults, and that a reader cannot know a hidden certificate.

**A blob between its own short promise and an earlier long one.** Validators keep everything until the long retention has passed since they left its epoch, and repair gives up on a blob only once readers may report it as expired.
So the blob is readable until the reader's expiry time, and plain use never meets `Unavailable` (`a_block_after_a_shorter_retention_is_readable_until_it_is_expired`). It takes an outage or a loss beyond f.
The reader then cannot tell two histories apart: in one the short certificate is the only one, and in the other the same subject also has a hidden one of the earlier epoch. In the second, `Expired` would pass a broken promise off as an expiry.

**A lock from while a longer retention was hidden.** A lock has no epoch, so the reader cannot tell it from one that was cast in the longer epoch, whose retention has not ended.
`Pending` says that the header may be certified, and that is true in both histories: the app can post the same bytes and finish it. The cost is a wait, which ends with the longer retention or with the app's next state.
An epoch in each lock would shorten that wait, and needs a new stored format.

**Independent review.** Both arguments are agreed. A validator's end time is after the timestamp of every certificate of the amendment, unless a quorum's clocks were ahead, so no reader's expiry time follows the deletion.
Seven processes with a liar passed a shorter retention, replaced every seat, and answered no read with `Unavailable`.

## Tests

`repair_tests/retention_changes.rs` has 11 scenarios in virtual time, which catch nine mutations. Seeds 380,000 to 381,199 change the retention, and pass.
Three mutations survived the first scenarios. In one the reader timed out before it judged expiry, in one a later stored state was the evidence for expiry,
and in one the validator recorded the epoch's end before anything could expire.

## An independent test

**Found: a lost `epochs` file deleted promised data.** After a change from 5 s to 600 s, a validator without that file started in the epoch of its network file.
Its peers were down, and within 7 s it had deleted its 1.5 MB of intact fragments, whose promises had over 9 minutes left. With three such validators the blocks were unreadable.
The start also lowered the epoch in `format`, which was the only evidence. Now that epoch never decreases, and nothing expires until the validator has reached it.
The cost: if no peer has that amendment, the validator deletes nothing, and counts each start as a lock loss, until the next one.
With `format` lost too, nothing shows the later epoch. So after any lock loss, expiry waits for the first agreed time, which takes a quorum in the validator's epoch.
Waiting for the whole recovery could deadlock a full disk. At first only the periodic maintenance waited, so a backlog of 12,000 records could still start a deletion. A review of the manual found that; now every pass runs, without its expiry.

**Dating the end by the own clock** survived the first scenarios, because a validator whose clock is far behind does not count its inventory as compared, and records nothing.
The rule is needed for a clock that is ahead: the record is durable, so one day of error kept the longer retention after the clock's correction. It has a test and a patch now.

Nothing else broke, on four processes with retentions of 5 to 200 s:

| Runs | Check | Result |
|---|---|---|
| 20, of 215 s. Mostly 70, 10, 40 s and 10, 70, 10 s, with a validator down, paused, wiped, restored from a copy or replaced across each change; each index lost, with and without segment directories; all restarted just after it. Also three changes in 4 s, and a change to unlimited | Each block and Alt-DA blob read 2 s before its promise ended, or at the end of the run, through gateways with the first network file. One validator was down at the end | About 17,000 reads, all correct |
| 2 of those | 57 exports, from `oldest` and from 0, by their counts | None omitted a promised block |
| 2, from 5 to 200 s and back, with every fragment damaged | Blocks and commitments through gateways with the first and the latest network file | Unavailable within the promise, never expired |
| The same 2, before the damage | An event stream and a following export across the change | All 7 blocks, and no expiry |

A read needs two of four fragments, so these runs would miss an early deletion by one validator.
