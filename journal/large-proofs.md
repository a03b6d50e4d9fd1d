# Certifying a large proof of an invalid encoding

## Problem

The repairer uploaded the whole proof with its timestamp, 128 MiB at a time, and needed a quorum within one vote
window. A silent voter held one of those uploads for 10 s, so `f` of them failed every attempt at a large proof.
A review found this by calculation, and the first row below confirms it.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Upload the whole proof first, and ask for votes afterwards | A queued frame cannot be withdrawn, so 33 slow readers pin 33 copies of 64 MiB on the repairer, or hold its upload slots. The frame also blocks the link's other requests |
| Push the proof one fragment at a time | The voter must assemble it under a budget, in state that the sender drives |
| Disperse the proof's blob, and let voters read it | Spreads the uploads, but validators would store unchecked fragments in an app's name, and their repair is that app's debt |
| Let each voter find its own proof | Different choices of `k` fragments are different blobs, so the votes would not add up |
| **Voters download the proof from the repairer** | Chosen |

The repairer holds one copy, and its responses count against each peer's own budget, so a slow voter delays nobody.
The voter decides when it has memory for a download. No peer sends a frame above the size of a fragment list,
which removed the pool of large peer frames.

Three further limits were on the path:

- The attempt held one of the repairer's two batches. It is now a background task.
- The requester moves on after 1 s, and each further repairer proposed its own proof. Now a repairer that has seen
  a proposal waits, for a bounded time, since the proposer may be faulty.
- A peer may start one large proof a minute. That now limits downloads only, and not repeated proposals.

A voter remembers one verified proof for each proposer, in memory, so a faulty proposer evicts only its own. Its
fragment is on disk, and each vote waits for the sync of a promise at its timestamp (S2).

## Measured

Release builds on loopback, one run each, on a shared machine with a load average of 17 to 25. The 31 validators had
8 cores. Validator 0 is down while `certda-testkit dishonest-app --behavior inconsistent-fragments --size 64MiB`
runs. Then `certda localnet pause` stops `f` others, and validator 0 starts.

| Version | Validators, paused | Certificate, from that start | Received from peers, median and most | Peak resident memory, median and most |
|---|---|---|---|---|
| Upload with the timestamp | 31, 10 | none in 90 s | 448 and 1,018 MiB | 291 and 506 MiB |
| Download | 31, 10 | 7.8 s | 64 and 128 MiB | 288 and 524 MiB |
| Download | 100, 33 | 9.6 s | 64 and 129 MiB | 279 and 505 MiB |

In virtual time, `a_large_proof_is_certified_while_f_validators_are_silent` fails on the first version.
A download that outlasts the vote window is tested only in virtual time. No run had a slow link.

## Still open

Faulty proposers can hold the voters' 512 MiB: eight downloads of 34 lists, at 60 s each. Waiters are served in order, so by
calculation 33 of them delay an honest proof above 4 MiB by up to five turns of 34 minutes. A shorter timeout would
fail honest repairers on slow links, and a budget for each peer would take 2.1 GiB.

## Findings of the [reviews](independent-reviews.md)

- **Review 2, finding 4** (from reading). Eight dishonest validators can still keep proofs above about 4 MiB from being certified, and each such proof
  stalls its sender's connection for 10 s. Fixed: see [large-proofs.md](large-proofs.md).
- **Review 5, finding 2** (reproduced). A proof without a quorum held its proposer's turn for 30 s plus the uploads at 1 MiB a second: by calculation
  27 minutes for 16 MiB on 100 validators, also after its blob had expired. The proofs of certified blobs waited behind it (S12). *Remedy:* Fixed in
  `098a390`: while one of those is queued, it gets one round.
- **Review 5, finding 6** (certain, bounded). A proposer holds its turn while it defers to another's proposal, which a faulty validator can fake. By
  calculation that delays its queue by up to 7 minutes for each 64 MiB. *Remedy:* Fixed: it gives up the turn while it defers.
- **Review 5, finding 7**. A voter whose download ends more than a vote window after the certificate's timestamp still promises later than the
  certificate. With silent validators, enough such voters leave the proof's blob undecided, and full comparisons take 60 s. *Remedy:* Fixed: the
  promise dates from the certificate if that has arrived, and otherwise from the proposal, whatever the vote window.
- **Review 5, finding 10**. If the retention is shorter than the vote window, a faulty proposer can make the first promise expire at once, and have
  the app charged for the proof again, within the proposer's rate. *Remedy:* Fixed: the backdating is limited to half of the retention.

## Checked by the [reviews](independent-reviews.md)

- **Votes for a proof (S2).** Each waits for the sync of a promise or a copy at its own timestamp, after reading the stored fragment. A subject is
  remembered only after its proof was decoded and encoded again, and the blob id binds its app. An app is charged only for an invalid encoding that it
  posted, once for each stored proof. (Review 5)
- **Faulty proposers.** Each has its own turn, rate and remembered subject. A download starts only for a blob that the voter knows or that k
  validators claim, which bounds its size. [Large proofs](large-proofs.md) states the delay that they can still cause. (Review 5)
- **The proof's promise (S2, S12).** Each vote still waits for the sync of a renewal at its own timestamp. Only the earlier copy is backdated. (Review
  5)
- **The proof's promise (S2, S12).** Each vote still waits for the sync of a renewal at its own timestamp, which is a new copy if the backdated one
  cannot be extended. Without a retention, a promise at timestamp 0 is harmless: the certificate causes a renewal. (Review 6)

## Parameters of the implementation

1. The repairer that finds one sends `ProposeInvalidEncoding` to all validators. It names the proof and a timestamp.
2. A validator that knows of the blob, or finds `k` that claim it, downloads the proof with `GetProofFragments`.
   It checks the proof, encodes it as an ordinary blob, stores its own fragment and charges the traffic to the app.
3. It votes once its promise at that timestamp is synced. If the download outlasted the vote window, it votes for a later proposal.
   Its first promise dates from the certificate if it has one, and otherwise from the proposal, so that the certificate covers it.
   A proposal backdates it by at most half of the retention.
4. The repairer repeats the proposal with a new timestamp until a quorum votes. No validator downloads the proof again,
   unless it has restarted.

The certificate links the invalid blob to the proof's blob, which is read and repaired like any other.

| Fault | Response |
|---|---|
| A voter is silent, slow or lying | Each voter downloads at its own pace. A round ends at the quorum, or after 10 s |
| The requester moves on | The proposal continues in the background, and holds none of the repairer's batches |
| Several repairers find proofs of one blob | One that has seen another's proposal first waits 1 to 8 times the duration of its uploads at 128 MiB a second, and proposes its other proofs meanwhile |
| A proposer names a valid blob, or serves other fragments | Nothing is stored, and the app is not charged. The download counts against the proposer's [limit](../docs/repair.md#limits) |

- Proofs above 4 MiB share two budgets of 64 MiB on each voter, in order of arrival. A download has 60 s in the first, and
  then starts again in the second, which has no time limit. By calculation, 33 validators that send theirs as slowly as allowed
  delay a download that takes under 60 s by up to 33 minutes, and a slower one by up to 19 hours. Until a proof is certified, readers build it from the fragments.
- Voters may never learn of a blob without a certificate. Its proof is given up after 30 s plus the duration of the uploads
  at 1 MiB a second, until the next request. If a certified blob's proof is waiting, it gets one round only.

## Admission, renewal and limits in release 0.3.0

A validator that has never seen the invalid blob needs the app's signature from the proposer or, past 60 s of debt, `k` validators that hold the blob or accepted its proof.
With a retention, a later upload renews the proof in the same way, and a proof takes a future timestamp that `k` validators have promised the blob from.
If the proposer hides the certificate, the voters [complete](../docs/repair.md#completion) the proof's blob, which then has a blob certificate in the app's name.

A validator without a fragment votes for a state on the invalid blob only if it holds its fragment of that app's proof. With a retention, the proof's
certificate must also be as late as the vote, so the completer first renews it (`RenewProof`).

- A proof above 4 MiB is downloaded to a scratch file, so no proposer waits for another. These files take up to half of the writable space, and 7 GiB suffice for 34 largest proofs.
  With less, 33 slow proposers can by calculation delay a proof, and the `ready` of a validator that lacks the blob, by up to 19 hours.
- The proof of an uncertified blob is given up after about 30 s, or once more than `f` voters find too few holders, until the next request.
