# Writer keys

## Problem

An app's id is its key, so that key sat on every writing host, and a leak ended the app. [epochs.md](epochs.md) has the rules (V5, V6), which are the fault model's S22.
Two constraints shaped the code: released data directories must keep opening, and an app without a delegation must pay nothing.

## Where a signature has its delegation

A signed header and a round are stored inside locks, intents, marks, proofs, attestations and index entries, and neither has a tag.

| Option | Result |
|---|---|
| An `option<delegation>` field | One more byte in each request and record of every app, and a second reader for each released record kind |
| New tags of each enclosing enum | An equivocation proof and a round have none, and every check would exist twice |
| A flag in the top bit of the signature, which is 0 in every valid one | Built first: 104 bytes with a delegation, 0 without. **Dropped.** The frozen fixtures of released formats hold placeholder signatures with that bit, and an invalid signature no longer survived a round trip |
| A 24-byte marker where the signature would end | **Chosen.** 128 bytes with a delegation, 0 without. No stored record changes its encoding, and the index entry of an app gains one field |

With a delegation, a write sends 128 more bytes in `Propose`, and in a `Prepare` above 1 KiB. The other requests omit their round as before.
A validator keeps the verified delegation with the writer key's table, so a delegated proposal takes one signature check, like any other.
An app without one takes no further lock, allocation or check of a signature. Its signed headers and rounds do take 104 more bytes in memory, so that they stay `Copy`.
The CPU time of neither was measured.

## Differences from the rules

| Difference | Why |
|---|---|
| A connection with a replaced key loses the app's account, and such a key cannot authenticate. The vote still has the last word | V1 checks only the request. Unlike a revoked app, this one lives on, and its thief would have used up the quota, the certificate rate and the frame budget of the next writer |
| So a replaced key submits no certificate | The next takeover or a completion certifies that header again, and anyone can relay a head |
| An intent's round may not outrank its connection's key | Validators do not check an intent's signature. A thief could have copied the next writer's round from a refusal, and overwritten the intent of a signed header on a validator that lacked the delegation |
| Any stored lock, round, intent, mark or blob vote puts its delegation in force | A validator can then never hold a round of a key that it does not know. A liar could otherwise report the round alone |
| A round's signature covers the whole delegation, not only the serial number | Rounds are ordered down to their signatures. An HSM may sign one delegation twice with different results, and a liar would then outrank each round with its own copy |
| A writer ignores a `StaleRound` of a later key | It can never outrank that round, so one liar would have preempted it for ever. f + 1 refusals end the call |
| Every app has the limit of one delegation a second, and forwarding has a queue for each kind, in which apps take turns | The queue took the lowest app id first. One app that kept delegating would have held back every revocation |
| A delegation discards the stored equivocation proof | There is space for one, and it must be free for the next key. An app can thus clear its own finding, as V5 allows; a saved proof still verifies |
| A gateway does not run `synchronize` when it gets a new key | A standby would preempt the active gateway. The runbook has that step |

## The model

`model_check/takeover/delegations.rs` gives the later writers a writer key, whose round numbers start again. A thief hands the liar a mark, a confirmed intent and a signed header of the earlier key, in the highest round.

| Scenario, with n = 4 | States |
|---|--:|
| Two writers, a liar and a restart | 16,527 |
| Two writers, a liar and a wipe | 7,617 |
| Two writers and a lost blob | 34,319 |
| Three writers and a liar, without locks, with the delegation after the first or the second | 76,176 and 106,832 |
| A thief before the next key's mark: no fork, and no certified block dropped | 24,638 |

None has a violation, nor have 600 random runs with four writers. If the thief starts before the mark, the next writer certifies its block in seven steps, which confirms the limit that V5 states.
The model has one delegation. It gives a recovering validator no stolen lock, since the removal of that (V8) is in the model of revocations.

## The simulation

Seeds 400,000 to 499,999 draw delegations. The first 2,000 pass, with 12,256 attacks of the thief. From 450,000 they also have revocations, epoch changes or both. Of the first 600 of those, four failed, all with epoch changes:
450260 (`stale_view`), 450313 (`P1_unavailable`), 450497 and 450539 (`healing_not_ready`). Their causes are not known. At that commit none of seven seeds with epoch changes replayed exactly, and 450539 failed in 5 of 24 runs.
The first sweep failed on two seeds in which the thief got a receipt. Its blob was the empty one, which the app had stored already, so the check was wrong: the thief now sends a blob of its own.
The thief starts only once all honest validators have the delegation, since it may block the chain until then. `repair_tests/delegations.rs` has the aimed cases, and tests catch each of the 13 mutations.

## Limits

- A leaked app key can always delegate higher, so that app still needs a new id.
- The promise check has no delegation.
