# Agreeing on a header before signing it (S18)

## Problem

A validator never votes for two headers with one predecessor. So once an honest app has signed two, their locks can split the committee for good, and the two signatures
accuse the app. A writer with an incomplete log could not avoid that, since the first header may be on a silent validator. [Replacements](replacement.md) limited the
damage with a fence, a timestamp that the app chose. Independent tests broke that with [repeated crashes](bugs/failover-revives-replaced-header.md),
[a slower clock](bugs/failover-to-slower-clock.md) and [a wrong one](bugs/fence-from-wrong-clock.md).

## Options

| Option | Result |
|---|---|
| A validator that has denied votes only for replacements | Fewer than q denials block a header that can no longer be replaced |
| Rounds in the proposals: q validators promise a round and report their locks, and the writer then signs at once | Not built. It costs nothing for each write. But a successor that cannot see a lock still signs a rival, so one liar, or one lost disk, beside the two headers blocks the chain. Proposals, locks and equivocation proofs change their bytes, and a dishonest app avoids every finding by taking two rounds |
| q validators accept an overwritable intent, and the writer then signs | Chosen. An honest app signs no rival at all. Everything that was stored or sent keeps its bytes |
| The intent travels with the fragments, which saves the round trip | A successor that sees it on one validator cannot tell whether it was signed, and cannot retrieve its blob. That is [the old wait](bugs/lost-header-with-silent-validator.md) |

## Design

The app's writers run Paxos for each sequence, with the validators as acceptors. The app signs rounds and intents, so a liar can only withhold them, and two quorums
share a correct validator. The voting rule and P3 depend on none of it, and a round refuses no vote, so a successor that dies delays no completion.

- A writer sends the intents of its window at once, and signs in order. So only the highest intents that form a chain from the head can have been signed.
- A promise includes the validator's head, which stands for the intents that it has dropped. A recovery gets both in one response for the same reason.
- A writer counts answers only for three quarters of a vote window, on its monotonic clock. A full pass begins later, and so finds whatever a lost answer counted for.
- The log holds no round. A writer reads the highest one from a quorum, and a nonce orders two writers with the same number.

**Headers without intents** come from earlier releases and from the write in one round trip. Each round says below which sequence there may be any, and a successor
inherits that. Without an earlier round, or with a validator of an earlier release in the quorum, the [log's signs of a loss](bugs/honest-app-equivocates.md) decide as before.
A replacement always has an intent. A validator accepts that only without a binding lock on a rival, and then casts no first vote for one, which needs no clock.
Denials still set fences, for writers of the last release, and stored fences stay in force.

## The model check

`intents/` was written before the writer. With intents throughout, it passed at once:

| Validators, liars | Chain | Crashes | Other faults | States |
|---|---|---|---|---|
| 4, 1 | 1 | 3 | Restarts | 77,972 |
| 4, 1 | 1 | 2 | 3 wipes | 80,945 |
| 4, 1 | 2 | 1 | 1 wipe | 583,671 |
| 4, 1 | 2 | 2 | | 1,417,718 |
| 5, 1 and 7, 2 | 1 | 1 | 1 wipe | 9,071 and 64,054 |
| 4, 0; the first header has no intent | 1 | 2 | Restarts | 788,859 |

The last row failed at first. A validator acknowledged any intent below its head, so a writer could sign a replacement for a certified sequence. It now refuses one.

`chains/` gained the [attested headers](bugs/saturation-loses-ancestor.md): through three wipes (5,105,300 states), a final header stays known although saturation discards
every lock on it. Its liar sends no attestations, and no disk is lost after a certificate's submission. With such losses it loses an ancestor, since it models no completion.

## Cost

One more round trip and one more sync for each state, and for each validator an Ed25519 check and a record of 330 bytes. No quota: rounds and intents have their own limit,
four times the request quota. A writer's start takes two round trips instead of one, and `synchronize()` needs q validators that can write.
[The measurements](performance-release-0.2.md#writes) compare three round trips with one, other fixes included: one machine of 32 cores no longer sustains the nominal load.
