# Which waits can be avoided

The fault model lists [the cases that still wait](../docs/fault-model.md#what-still-waits). This entry says for each whether no protocol could avoid it, or whether it is open.
The arguments here were not run. Those that link to another entry have their tests and reviews there.

**Premises.** Each argument uses some of these, and names any other.

1. Nobody can tell a silent validator from a slow one, and up to f validators may lie.
2. A correct validator never votes for two rivals (S3), and a reader never omits a certified state (S17).
3. An app, or a liar that completes its write, can hide a certificate.
4. All keys of an old epoch may have leaked, and so may an app's ended key.

## Writes

| Case | Verdict |
|---|---|
| A lowered `fast_quorum`, and silent validators | [Unavoidable](fast-quorum-wait.md) |
| An invalid or lost blob, whose header more than f validators have locked | Unavoidable once the blob is gone. Those f + 1 and f silent liars may have certified the header, so a rival would be a fork (1 to 3). A vote for the header without its blob breaks P1. Whether the blob is gone is [partly open](bugs/retrievable-block-is-replaced.md) |
| A dropped header's holders cannot vote for the replacement, and liars withhold their votes | Unavoidable once the header is dropped. Its holder hears f + 1 others name the replacement, as it would if f of them lied and the first header had a hidden certificate (1 to 3). The takeover's denials are its only further evidence, and [both rules that used them forked](replacement-review.md). That is no proof that every such rule does. A block of `post_block` [is no longer dropped](bugs/retrievable-block-is-replaced.md) for its age |
| Locks on a dropped header of an earlier release | [Unavoidable](bugs/unseen-lock-after-upgrade.md) while the sequence that was reported as free must stay free. So are [the locks that 0.1.0 adopted](bugs/upgrade-binds-adopted-lock.md), since its records do not say which are votes, and [a hidden replacement after a lost disk](bugs/hidden-replacement-after-disk-loss.md) |
| An old head on at most f validators, with rivals locked | Unavoidable. The others see the same if those f are liars with leaked keys, and the rival has a hidden certificate (1, 3, 4). The holders cannot give up a certified head (2) |
| The same, with an expired blob | **Open.** The head's other signers still have their locks, so a rule that certifies an expired header again without its blob would end the wait. It needs a certificate that promises no storage, and was not designed |
| An old head whose true copies have no confirmed time | **Open.** No rule can choose among the copies, since each may be a forgery with leaked keys (1, 4). But a new certificate needs no choice: validators could keep the app's signature on their head, and report it like a lock. That changes the stored and the exchanged state of every app, and was not built |
| Too many overdue votes, or debt | A limit that bounds what one app can cost the others, and no lack of evidence. [Uploads from an outage](bugs/outage-uploads-refuse-writes.md) no longer count |
| Two overlapping recoveries keep a prepared intent | **Open.** Each recovered validator cannot rule out that it answered the `Prepare`, and counts the other as a holder of the intent. Peers could report which intents they have only adopted. Whether that suffices beside a liar was not examined |

## Pending heads

| Case | Verdict |
|---|---|
| Locked rivals | [Unavoidable](bugs/hidden-state-beside-rival-locks.md) |
| A header of an ended key on at most f correct validators, beside silent ones | Unavoidable, given that an ended key gets nothing certified that no correct validator had accepted (S20). In one run the f validators that report the lock are correct, a slow one has voted too, and f liars hide the certificate. In another those f are liars with the thief's signature, and the slow one has nothing. Completing the header is wrong in the second run, and reporting the earlier head is wrong in the first (1 to 4) |
| A certificate from just before the signature expires | [Two families of rules fail](bugs/state-certified-before-expiry-stays-hidden.md), which is no proof. A dishonest app gets the same result with rivals |

Each of these affects the reads of that app alone. An audit of all apps names that app and exits with an error, because it could otherwise pass without a certified state.

## `ready` and denials

| Case | Verdict |
|---|---|
| Liars claim an abandoned upload, or stay silent about it | Some wait is unavoidable, since they may be slow correct holders of a hidden certificate (1, 3). Its 60 s are a choice. [A slow liar](bugs/abandoned-uploads-delay-recovery.md) can prolong it with large blobs, as a correct holder on a slow link would. That an app in debt can prolong it too is **open** |
| A damaged fragment of an uncertified blob, beside a silent validator | [Unavoidable](bugs/lost-fragment-prevents-ready.md#why-the-last-case-has-no-fix) if `ready` means that the validator lacks no fragment that it signed for. A validator with a new disk makes a weaker promise: it is `ready` after 60 s, with a warning. That rule would end this wait too, and was not taken, because it lets an operator replace the disk of one of the blob's last holders |
| A read by id of an expired or abandoned blob, while f validators catch up | [Unavoidable](bugs/expired-state-reads-unavailable.md) if a denial must also be true after a forced recovery. Within the assumptions alone, the answers of the validators that catch up could count |
| A head with [two old certificates](bugs/successors-ready-without-idle-blocks.md), each on at most f validators | **Open**, and it keeps a successor from `ready`. The app's signature on the head, as above, would end it |

The waits for `ready` affect no app's writes or reads, but they delay the replacement of disks and seats.

## Review

An independent review checked each argument against its premises. It ran none of the alternatives below.

**Premise 2 is a choice of this protocol.** P3 needs one certificate at each sequence, and not one vote. In PBFT and Tendermint, a validator votes only beside q signed answers from the same round,
and such a proof from a later round releases its lock. A write here already has those two round trips, but the answers to `Prepare` and to a new round are unsigned. Call that protocol *votes with rounds*.
It would cost each validator one more signature and verification for each write. Its signed answers would have to outlast a lost disk as locks do, which is where [the rule with denials](replacement-review.md) forked.
Two votes for rivals would also no longer prove a fault. So "unavoidable" above means "under S3" wherever the next table names that protocol.

| Case | Could no protocol avoid it? |
|---|---|
| A lowered `fast_quorum` | **Refuted** by votes with rounds. In run B2, V1 votes for the rival only beside the signed answers of V0, V1 and V2, and those release the lock of V3. The bound for two steps concerns one round trip, and this write has two. The argument holds under S3 |
| An invalid or lost blob with more than f locks | Agreed that no protocol can replace the header. The wait is unavoidable only while every certificate promises storage. The certificate without that promise, which the old head with an expired blob needs, would end it too |
| A dropped header's holders | **Refuted** by votes with rounds, as in the first row. The argument holds under S3 |
| Locks of earlier releases, and a hidden replacement | Agreed. The missing evidence is in records that are already written, so no later protocol can supply it |
| An old head with rivals locked | Agreed for a head that is already stored. It takes an app that has signed rivals, and votes with rounds would keep new ones from being locked |
| Overdue votes, or debt | Agreed that it is a limit, and no lack of evidence |
| Locked rivals of a pending head | **Refuted** by votes with rounds: at most one header of a round can be locked, and the latest proof releases the other locks. The argument holds while the app's signature suffices for a vote |
| A header of an ended key | Agreed for a header without an intent. An honest writer's header has its intent on q validators, so f + 1 reports of that intent could show that a correct one accepted it before the key ended. That case is **open**. Adopted intents must not count, since a liar can plant them |
| A certificate from just before the expiry | Agreed that it is no proof, so it is **open**. The review found no rule either |
| Liars and an abandoned upload | Agreed |
| A damaged fragment beside a silent validator | Agreed only if a slow validator is no fault. Run B needs the damaged validator, and f more that lie or do not answer. The fault model counts an unreachable validator against P1, so it has f + 1 faults. The wait is therefore a margin beyond that model, and the rule of 60 s would end it |
| A read by id while f validators catch up | Agreed, with the premise of forced recoveries that it names |
| The rows marked open | They claim no impossibility. With a retention, the wait for an adopted intent [ends by itself](bugs/adopted-intent-outlasts-expiry.md) |
