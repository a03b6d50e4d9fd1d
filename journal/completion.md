# Completing what an app left unfinished (S11, S15)

[bugs/](bugs/) has the later changes to decision 5, and to the defects that this entry lists as open.

## Problem

At `8c8d821` every validator scanned its peers' lists of uncertified blobs, polled for claims, and put a blob
that `k` claimed into the repair queue of certified blobs. Four reproduced faults followed from that.

| Fault | Cause |
|---|---|
| 112 honest blocks fell from 7 holders to 2 | Abandoned uploads on `k - 1` validators, plus one liar's claim, filled the repair queue and the repairers' backlog limit |
| A hidden certificate's blob stayed on `k` holders, and was lost after one wipe | The same uploads paused the scan for all apps |
| `head` and `audit replay` omitted a certified state | Repair spread the blob, and nothing ever produced the state's certificate |
| An app with 33 accomplices could store 67 times its quota | The debt for repair was forgiven after 60 s |

## Decision

A validator resolves its *own* votes, and nobody reads anybody's list. Repair handles certified blobs only.

1. A vote stays in `AppState` until a certificate covers it: as a lock, a final ancestor, or a blob vote.
2. After 4 s plus a delay that follows from its rank, a holder polls all validators in one batch. The rank is a
   permutation drawn from the blob id, or from the app id for a state, so that one validator finishes a whole chain.
3. With `k` holders it retrieves the blob if fewer than `q` hold it, sends `Complete` to all, and submits the certificate.
4. More than `n - k` answers without a claim settle the vote, if the vote window had closed before the poll. An
   earlier verdict could miss late signers.
5. Anything else is inconclusive. After 60 s the vote no longer delays a recovering peer. The newest 32 of an app are still retried.
6. An app with 128 recent overdue votes gets no new vote. Settled votes leave that count, so it bounds a rate.
7. After a loss, `ready` and denials wait until `2f` (or `2f + 1`) peers report no older unresolved vote. Their certificates are fetched after that report.

## Where this departs from the first design, and why

**A blob is completed at the app's own timestamp, not a fresh one.** A blob vote locks nothing, so the first version applied no
vote window to it. That was wrong; see the receipts below. The completed certificate then has the key of the hidden one, concurrent completers produce one
inventory entry, and no liar can extend a retention. Only states take a fresh timestamp, at most one retention after the app's.

**The app's signature is not always enough.** The first design let debt never delay a completion. Then an app signs any
number of blobs and hands them to one lying validator, which "completes" them past the quota. So once the app's debt at a voter
exceeds 60 s of its quota, the voter first polls for `k` holders, one of which is correct and has admitted the blob under the quota.
The same poll serves the unsigned promises of format version 1. A new lock is refused at such a debt; the header stays pending.

**Every holder examines its own votes.** "One holder at a time" holds for the expensive part. But among the `2f` peers that a
recovering validator hears, only one may be a correct holder, and it cannot take a liar's word that a blob is short of holders.

## Options that were rejected

| Option | Why not |
|---|---|
| No app signature on blobs; the completer shows an aggregate of `k` holders' votes | A pairing for each voter. Liars that deliver a fragment and withhold their vote make each of 33 holders download the blob and collect 33 signatures, for every abandoned upload |
| No signature; every voter polls | 6,600 messages for one completion at n = 100 |
| A token bucket for abandoned uploads | An honest app that posts through an outage ends in debt for minutes. The count of overdue votes clears as soon as they are resolved |
| Answering polls from the unresolved votes in memory | A holder that has the certificate would not claim the blob, so the poll could find too few holders |
| Keeping the store's list of uncertified blobs | It also lists refused and shed uploads, on which no vote rests, and it cannot hold the app's signature across a relocation |

## What the independent check found

Each has a test in the simulation's `repair_tests/`.

**All ranks started together after an outage.** Each holder retried its poll at its own interval, so their order was lost, and a header's
blob was completed beside the header. With 13 validators, 80 proposals took 188 rounds. Now the first poll that reaches a quorum
starts the turns again, and they take 79 (two proposals had one blob).

**Concurrent copies of a completion were each charged.** The store's status shows committed records only. 40 copies from a liar put an
app with a quota of one request a second 8 s in debt. The charge is now decided under the lock of the decision.

**A liar could block an app for ever.** It repeated 150 uploads that had failed long before and claimed them, which kept them overdue, and the
validator refused the app. Only signed votes whose timestamps are younger than twice the time to give one up now count.

**Selective completions multiplied the quota.** Claims show that *one* correct validator admitted a blob, and a correct completer then charges
all of them. A liar completes each validator's blobs on `f` others only, and repair, which was free, brought them to all. With 7 validators
it stored 843 blobs where the quota allowed 369; the factor is `k`. With `f - 1` voters and no certificate, those voters store `k + 1` quotas or more. Two rules bound it:

- A validator that has restored its inventory charges repair to the app, at twice the quota with a burst of 120 s. With 13 validators the attack got
  172 blobs a minute at a quota of 60. An honest app loses a validator's votes only if that validator, while running, missed more than 4 minutes of its whole quota.
- In deep debt, a peer's next new blob needs a certificate of its last one, or `k` times that blob's cost in time. A correct completer always has the certificate.

| Option | Why not |
|---|---|
| No completion in deep debt, or a fixed share for each completer | A liar could then delay the completion of a hidden certificate until its holders give up |
| The voter reports the blob to all validators, which charge it | A new message, and a permanent set of charged blobs, without which a liar could charge an honest app's failed uploads again and again |

## What the adversarial review found

The tests are in `repair_tests/late_completions.rs`. All attacks use one liar's `Complete` requests.

**Late blob votes added to erased ones.** Validator 0 voted for an abandoned upload, was wiped later, and became `ready`. The liar then had
validators 1 and 2 vote at the old timestamp. With two liars of seven that is a valid certificate for a blob with two holders: it cannot be
read, and once published it stays in every missing list, so that no restarted validator is `ready`. S4 protects P1 too, not only the locks.
After its window a blob vote now needs `q` *receipts*. They have a current timestamp and are resolved like votes, so they are as good as a hidden certificate.
A completion within the window, which is the usual one, still takes one round.

| Option | Why not |
|---|---|
| A fresh timestamp, as for states | An unsigned promise of format version 1 could then be renewed for ever, and each hidden certificate could outlast the completed one |
| Each late voter polls for `q` holders | 10,000 messages a blob at n = 100, and a holder whose vote is settled, or was refused, delays no recovering peer |

**A repeated vote for a header stayed settled.** The lock keeps the app's timestamp, so a vote at a fresh one changed nothing in the schedule. A wiped
signer of that hidden certificate was `ready` without its fragment. Such a vote now reopens the goal of the header's blob, and a start assumes one for each goal.
It does not reopen the goal of the header itself, since the holders of a header with rivals would then reset each other's backoff for ever.

**Some completions were free.** A refused header kept its fragment and cost no request: 284 of 300 were stored at a quota of one a second. A new signature
for a stored blob renewed it at no charge, so an app could keep any amount past its retention. Now a refused completion stores nothing, and a renewal costs what the app's own does.

**Completions passed the limit of overdue votes.** A liar could add blob votes, and ancestors, at the app's whole request quota, which is faster than
either is resolved: the tests reach 446 and 473. Past the limit a blob now needs `k` claims, and 128 ancestors stop new locks until they are certified.

Found by reading, and not fixed:

- A liar can reopen all of an app's old abandoned uploads on their holders, at 400 a second. They do not count as overdue, and each is polled for
  until it is given up again. That delays `ready` after a loss, but no repair. A cap on them would let a liar keep a hidden certificate from being completed.
- `Authorization::Unsigned` lets a liar choose any earlier timestamp for a blob that has no certificate yet. The app's own vote stays unresolved, so no retention gets shorter.
- While a header is pending, a liar can collect votes for it at many timestamps and submit each certificate. Its peer budget bounds that at 80 a second, and no app pays.

## What still waits

- A header that rival locks or a fence keep from a quorum stays pending. Its blob is certified at the app's timestamp.
  If liars certify it later under a fresh timestamp and hide that, each voter has an unsigned blob vote at that timestamp, which it resolves
  (`a_header_that_liars_certify_late_keeps_its_blob_for_the_retention_of_that_certificate`).
- An app can fill each validator's quota with other abandoned uploads for a time T, and have a liar certify them all at once. All validators then
  store up to `k` quotas for T, and the app's debt is about `k T / 2`. This is by calculation.
- A validator whose promised fragment is damaged stays `repairing` for as long as liars or silent validators may be the blob's other holders.

## Parameters of the implementation

An app may crash with its certificate, or show it to its users only. So each validator resolves its own votes (S15). The code is in
`crates/certda-validator/src/completion/`, and its timers and limits are in `tuning.rs`.

1. A vote with no certificate after 4 s is *overdue*. Its holders act 500 ms apart, in an order drawn from the blob id, or from the app id for a state.
   All but the first 16 wait until the vote window has closed. Nothing starts without a quorum.
2. The holder polls all validators with `GetPromises`, for up to 256 votes at once, taking the apps in turn.
3. If `k` claim the blob, it retrieves it (unless `q` hold it), sends `Complete` to all with the missing fragments, and submits the certificate.
   A blob whose vote window has closed takes two rounds: a quorum signs *receipts* for its fragments, and then votes on seeing them.
   Pending headers are completed upward from the head, and final ones downward from their certified successor.

A receipt, or another vote for a header, reopens a vote that was settled or given up.

A validator that stores or renews a fragment for a completion charges the blob to the app's quota. Debt delays the app's new writes. Past 60 s of
debt, a voter first checks that `k` validators claim the blob, and locks no new header. It then takes a peer's next blob only once the last one is certified, or after `k` times its cost.
A `ready` validator charges repair too, at twice the quota with a burst of 120 s. An app with 128 recent overdue votes gets `too_many_unresolved`,
and its blobs are completed only if `k` validators claim them. With 128 uncertified ancestors, a completion locks no new header.

## Every outcome and charge in release 0.3.0

The [manual](../docs/repair.md#completion) has the main cases. These are the details.

1. A vote with no certificate after 4 s is *overdue*. Its holders act in turn, and poll all validators with `GetPromises`.
   All but the first 16 wait for the end of the vote window, unless a peer is recovering.
2. If `k` claim the blob, the holder retrieves it, sends `Complete` to all with the missing fragments, and submits the certificate.
   A blob whose vote window has closed takes two rounds: a quorum signs *receipts* for its fragments, and then votes on seeing them.
   With a retention, a header keeps its app's timestamp for half of the vote window. A vote at a later one is also an unresolved vote for the blob from then.
   If the app signs the proposal again, the earlier one is completed first.
   A proposal from clocks that were ahead needs the voter's own promise from its timestamp, or those of `k` validators. Its header and its blob keep that timestamp, and take the two rounds.

Holders also complete the blob of an intent, so that a takeover can retrieve it after disks are replaced. It is overdue after `vote_window` plus twice
`clock_allowance`, or after 4 s if a recovering peer waits for it. An intent with an invalid signature is ignored.

| Result | Then |
|---|---|
| More than `n - k` validators have no fragment, after the vote window | No certificate exists. The vote is settled. A header is kept, and completed if its blob is posted again |
| The same, but the validator has found damage or restarted since its vote, and `k` validators may have voted | The vote is kept for seven days, in case the fragments become readable. It withholds the denial, and delays no `ready` |
| The blob is an invalid encoding | Its [proof](../docs/repair.md#invalid-encodings) is certified, and stands for the fragments in a state's completion |
| With a retention, a vote for a header is later than the header's certificate | The state is completed again, like an ancestor |
| The vote has expired | It delays no peer. It is kept until its fragment may be deleted, in case the clocks are set back |
| A certified state has ancestors without certificates | They are completed like pending headers, up to 32 at a time, with up to 4 MiB of blobs to retrieve, and delay recovering peers until then. Their holders deny none of their blobs. One that is given up counts as an undecided blob, and so do those below it |
| Rival locks keep a header from a quorum | Its blob is certified. The header is retried, up to an hour apart |
| The holders deliver, and too few validators vote | It is retried, up to 30 s apart, and delays recovering peers until it succeeds |
| Validators claim the blob and do not deliver it, or are silent | After 60 s the blob is *undecided*. It delays no recovering peer, and shows in the holder's `warning`. The vote is kept, and retried every 30 s, at most 16 a second. Those claimants count again once they deliver a fragment |

Completions are charged to the app's quota. A proposal older than 4 s first spends what the app has left unused, up to 10 minutes' worth. Before one causes debt, the voter asks its peers for the app's certificate, and if that exists, leaves the blob to repair.
Repair on a `ready` validator and all other charges together have twice the quota, which accumulates from the validator's start, for up to a retention. Debt delays the app's new writes,
and past 60 s of debt a completion needs `k` claims of its blob. Past 60 s of debt in requests, it locks no new header. An app with 128 overdue votes gets `too_many_unresolved`. So does one with more than 1,024
undecided ones, until 200 s after the latest of them, plus 10 s for each in excess.

A completion pauses for up to 1 s while signing and syncing a vote takes over 6 ms.
While apps' certificates arrive late, a validator waits up to 30 s longer before it considers anything overdue. Once that extension reaches 10 s, all validators together
examine only about one overdue vote a second, unless a recovering peer waits for them.
