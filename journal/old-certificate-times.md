# The times of an old certificate

## Problem

All keys of an epoch may leak once two later epochs have begun. [Rule H8](epochs.md) kept them from forging a header, but they could sign a **true** header again
with another timestamp, or in another old epoch. Both determine the retention. An [independent review](epoch-review.md) found the first two paths below, and the fix found the others.

| Path | What was confirmed | Effect |
|---|---|---|
| `get_state` | The subject and the timestamp | A wrong `retained_until_ms`, after a change of the retention |
| A validator's import | The same, and for a head any earlier timestamp | A correct validator stored the forgery, and with f liars confirmed it to readers |
| A replayed range | Only its last state. The others were linked to that by their hashes | Any timestamp |
| `get_head`, with a lagging validator in the quorum | The header. The most common timestamp won, which could be the liars' | Any timestamp |
| The search for renewals before a verdict of expiry | f + 1 equal copies among the first q answers | A true old renewal was missed, with no leaked key, if f liars and one lagging validator answered first |

## Options

| Rule | Why not |
|---|---|
| f + 1 equal copies | Correct validators hold different true copies: a completion certifies a header again, and a validator keeps its first copy as its head. Three such copies and f silent validators would block an app for ever |
| f + 1 copies that are at least as late | It never overstates a retention, but a liar can still understate it, and then blocks are skipped as expired |
| The median in one order of (timestamp, epoch) | If the true timestamps differ, a liar picks one between them, with any epoch |
| Confirm the epoch's number too | A disk read for each claim in every network, and three true copies from two epochs may have no median |
| **Each of three times has f + 1 copies at or before it, and f + 1 at or after it** | Chosen |

The three times are the timestamp, the end of the certificate's own retention, and the time at which a reader may report expiry (`CertificateTimes`).
Each then lies between the times of two correct validators, and by induction between those of two true certificates. f + 1 equal copies satisfy the rule, so the usual case costs no more answers.
With one retention all three times rise together, so the median of the 2f + 1 correct validators always satisfies it.
Readers, writers and validators use the one function. A peer answers `ConfirmCertificates` with the timestamp and the epoch of its copy.
It first sent the three times, which [lost data](bugs/successors-ready-without-idle-blocks.md).

## What it costs, and what remains

- A replay asks f + 1 validators for each range that has an old state, and no longer only for its last state. Fragments already come from k validators.
- After a change of the retention, a peer reads each claimed certificate from its disk, since the index has no epochs. That is f + 1 small reads for a restored block, beside its k fragments.
- The epoch and the signers of an old certificate say only which keys signed that copy.
- Among validators, all expired copies count as equal. Otherwise a head that under 2f + 1 hold with different timestamps would never reach the others, since it can no longer be completed.
  So an expired certificate may have another expired timestamp than the true one.
- Three true copies of a head from epochs with different retentions, none on f + 1 validators, may have no median. Reads and takeovers of that app then wait for a liar's answer. No test has met this.

## What leaked keys can still change

The premises: all keys of an old epoch have leaked, f current validators lie or are silent, and messages can be late. The header, and the three times of an unexpired certificate, stay confirmed.

| Field | Why no rule can confirm it | Effect |
|---|---|---|
| Signers | Any q votes give a true certificate, so each correct validator can hold another set. A copy with other signers is then as well supported as a true one, and refusing it would block the app for ever | None. No decision uses the signers of an old certificate |
| Epoch | True copies from two epochs need not be in the order of their timestamps, so no copy may be the median of both | It changes none of the three times. A contract may refuse that copy as `ExpiredEpoch`, and accepts no other statement |
| Timestamp, once expired | A new validator hears f peers name one timestamp and f another, and the other f are silent. If those are faulty, both are true and no further answer comes. If they are slow, one half may be lying. It must accept a copy in the first case, and cannot tell it from the second | The state is expired with either timestamp, but its date is wrong |

The last one is not harmless. Whoever compares that date with an earlier time can be misled: a start by `since`, and `--from oldest`, which could excuse a block that expired after the audit's first start.
That takes leaked keys, f liars, and a correct validator that imports the state after its expiry.

An independent review agreed with the rows for the signers and the epoch. It showed that the last row does not excuse the usual case, in which f + 1 correct peers have one true copy.
[That case is fixed for heads](bugs/expired-head-takes-forged-timestamp.md).
