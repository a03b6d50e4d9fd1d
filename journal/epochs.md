# Epochs: changing the committee, and ending a key

## Problem

The committee was fixed. An operator who quit or leaked a key used up one of the f faults for ever, and an app with a stolen key could not be stopped.
The rules below were modelled before any code, in `crates/certda-core/tests/epoch_model`, and are the specification for that code.
They replace a first design, in which the models and a review found [the faults listed below](#counterexamples).
[An independent review](#an-independent-review) then corrected them again. Its own corrections have had no second review.
A rule marked *not modelled* has only been reviewed. S1 to S18 are in the [safety rules](../docs/safety-rules.md).

A *seat* is a validator index. n, k and the network id never change. An *amendment* ends one *epoch* and defines the committee of the next.
Epoch 0 is the first network file. A *new seat* is one whose validator starts without the previous validator's directory.

## Assumptions

1. In each epoch, at most f of its keys are dishonest or leaked.
2. For epoch e, that must stay true until every correct validator has entered epoch e + 2. After that all its keys may leak, and no validator's head, and no head
   read by a client that knows epoch e + 2, is affected. An amendment that changes nothing shortens the wait.
3. Whoever still has e or e + 1 as their latest epoch, or verifies a certificate of epoch e offline, needs assumption 1 for e for as long as they do.
   That includes an idle client, and a validator that lost its disk or was rolled back: give it a current network file.
   Old keys can forge a file with the right network id, so take the hash of a recent amendment from a trusted source too.
4. For P1 and P4, a new seat counts among the f from the approval of its amendment until it is `ready`. A liar can hide a certified amendment and show it at the worst time.
   A suspended validator (H6) counts among the f for that app's P4.

## Choosing an amendment

Each validator keeps three values for the next amendment: `current_attempt`, which is 0 when an epoch begins, `lock`, a prepare certificate or none, and its highest *reservation* (A7). It syncs them before a signature leaves.

| | Rule |
|---|---|
| **A1** | A *draft* is an amendment and an *attempt*, which is the time at which the draft was made, or just above the closed attempts if those are later. Anyone can make one. A retry is the same amendment with a later attempt. |
| **A2** | On its operator's command, a validator *approves* a draft if the attempt is above `current_attempt` and reserved (A7), if `lock` is none or for the same amendment, and if H7 allows it. It sets `current_attempt` to the attempt. q approvals of one draft are a *prepare certificate*. Repeating the command returns the stored approval, unless its attempt has been closed since. |
| **A3** | Given a prepare certificate whose attempt is at least `current_attempt`, a validator makes it its `lock`, sets `current_attempt` to its attempt, and signs a *commit*. This needs no operator. A commit is a vote under S4: it has a timestamp in the vote window, and q commits with one attempt and one timestamp certify the amendment. |
| **A4** | Given a prepare certificate whose attempt is below `current_attempt`, a validator signs nothing. If the certificate is for another amendment than `lock`, and of a higher attempt, it clears `lock`. Otherwise it ignores it. |
| **A5** | On its operator's command, a validator *withdraws*: it reserves an attempt above the reservations of a quorum, and so above every attempt approved so far, and raises `current_attempt` to it. If a change is stuck, all operators withdraw, and then approve a new draft of the highest lock's amendment, or of any amendment if there is no lock. No liar can make that attempt fail. |
| **A6** | After a loss, a validator approves and commits nothing until its full pass (S10) ends. It takes the highest lock and the highest reservation in the answers as its own, and then withdraws. |
| **A7** | A quorum stores what a signature depends on, before that signature leaves. For an approval this is a *reservation*: q signatures on an attempt that is at least as high. A validator signs one for any peer if the attempt is in its vote window, or ahead of it and at most 1 ms above its own reservation. For a commit it is the lock, with `current_attempt` still at that attempt. q seats must have had it at one instant, which two answers with one boot id show. A seat with lost locks [does not count](bugs/recovery-in-previous-epoch-reopens-attempts.md). In the model, the reports of a lock are the commits. |

`current_attempt` never falls within an epoch. One wrong clock cannot raise it, since a quorum signs each reservation. After the clocks of a quorum were ahead, attempts rise from the reservation in steps of 1 ms.

A validator with an open approval polls the others for theirs, so whoever sees q approvals forms the prepare certificate. `Commit` carries every lock to everyone.
Holders of a lock collect the commits in turn, as in a completion (S15). So the ordinary change takes each operator one command, and so does a retry with a rival draft.
A withdrawal is needed only if liars keep revealing prepare certificates late. It does not cancel an amendment that is already prepared.

Why it is safe: q commits in attempt a leave f + 1 correct validators locked before they approve anything later. The first later prepare certificate for another amendment
needs one of them, and only such a certificate could have cleared that lock. A6 works because of A7: f + 1 correct validators had each forgotten signature's reservation or lock at one instant,
and every later full pass asks one of them. [No step of this reads a clock](bugs/future-approval-forks-an-epoch.md).

An amendment is valid if all of these hold (*not modelled*):

- Its epoch is the next one, and it names the hash of the previous amendment, or the network id.
- It changes the keys of at most f seats. Its committee passes the checks of a network file, and no key has small order.
- A finite retention does not follow an unlimited one.
- Each new key has never been in this network, and comes with its owner's signature. That signature does not cover the amendment, so a new operator signs once, before the draft exists.

An amendment's identity is its hash, whatever the attempt and the signers of its certificate. A validator or client never accepts a second amendment for an epoch that it has.

## Changing the epoch

| | Rule |
|---|---|
| **H1** | A validator that sees the next certified amendment syncs it, and from then on signs and answers only in the new epoch. It keeps its heads, locks, rounds, intents, marks and unresolved votes. It votes again for a header that it has locked or that is its head, and for a subject whose stored certificate is *old*: of an epoch before the previous one. One that has lost its seat hands out the amendment until q seats have it, and then stops. |
| **H2** | Votes, receipts and answers name their epoch, and those of different epochs never add up. The side that lags fetches the amendments, and a collector then starts its step again. The app's signatures name no epoch, so any later committee can complete a write. |
| **H3** | A new seat starts as after a loss of locks (S10, S11). Every full pass and full comparison counts only peers in the validator's own epoch, and starts again when that changes. Those peers must have resolved their votes of earlier epochs too. `--init` is refused after epoch 0. |
| **H4** | A reader counts q answers of one epoch, each from that epoch's identity key. If any answer proves a later epoch, it moves there and starts again. Clients store their epoch, and never go back. |
| **H5** | A state certificate of the current or the previous epoch is accepted as a head, as today. An older one is accepted only if f + 1 validators of the current epoch report that header **as their head**. A lock is no confirmation. This applies to validators, readers and writers, and to every path that can move a head: submission, catch-up, repair, completion, a mark, and a proposal's predecessor. |
| **H6** | An answer whose head for an app is not accepted, and is above the highest accepted one, does not count for that app: not in a full pass, a takeover, a read, or the omission of an intent or a lock. A recovering validator that therefore has fewer than 2f + 1 answers for an app is *suspended* for it: it casts no vote and gives no counted answer there, and keeps asking. Other apps are unaffected. A suspension delays `ready` by at most 60 s, like an undecided blob, and then shows in the status and in `network approve`. |
| **H7** | A validator approves an amendment only if the seats whose address in its file it changes or whose keys it changes, unless their validator has just confirmed that it holds the new ones, and the seats that have not just reported `ready` and healthy in the current epoch, are together at most f. The check is skipped for an amendment that changes no seat's keys or address, and for that of its `lock`, since A2 leaves it no other. The default is one seat for each amendment. |
| **H8** | Any other old certificate from a validator is stored, or reported by a reader, only if f + 1 validators of the current epoch store one **with that subject and timestamp**. Equal bucket summaries confirm a whole bucket. A state is also confirmed by the hashes from an accepted head, an invalid encoding by its proof, and `last_expired` by f + 1 answers that reach its sequence. A peer that lists an unconfirmed certificate does not count in a full comparison, unless that has expired, is above the accepted head (H6), or a later one for its subject is stored. No old certificate is taken from an app. *Not modelled, and since [made stricter](old-certificate-times.md)* |
| **H9** | A writer keeps its round, its headers and every **completed** quorum across an epoch change. It discards all partial counts, and repeats the current step. `fast_quorum` answers, and q confirmations, are of one epoch. So are all the inputs of one decision of a takeover: the q promises, those of them that reach the drop threshold, the holders of a lock, and the validators without a fragment (S16). The omission of an intent counts peers in the validator's own epoch. |

Consequences:

- Once an epoch has a certificate, no earlier epoch can muster q answers. So q answers of one epoch prove that no later certificate existed when the read began.
  A gateway answers 503 for a certificate of an unknown epoch until it has such answers, and only then calls it invalid.
- H9 lets a completed quorum stand because a new seat restores what its predecessor answered: 2f + 1 peers have left the earlier epoch, and one of them is a correct member of that quorum.
- H8 only removes comparisons from those of the `fragments` model, so k holders remain. Every surviving correct signer stores the certificate or certifies its subject again, so a true one gets confirmed.
- H7 permits the replacement of a new seat that never becomes `ready`. "Wait until every new seat is `ready`" would not.
- A head that fewer than f + 1 validators accepted before its certificate became too old is certified again by the holders of its locks (S15). They must not take that certificate
  for a resolution of their votes. If the head's ancestors lack certificates too, the completer goes on to the head without waiting for theirs, since the head's holders refuse to vote below it.

*Not modelled:*

- **Rotation.** A validator keeps its directory, with no recovery, only if it holds the seat's seed for both epochs. It erases the old seed once it has synced the amendment.
  A directory whose validator has ever lost its seat counts as a loss. After a compromise, use a new directory.
- **Own votes.** S10's "certificate with a vote of its own" applies only to the current and the previous epoch, and only if this directory had the seat in it. Attestations name their epoch, and are signed again after a rotation.
- **Amendments verify themselves,** so a client fetches them from any validator without checking its identity key, which may have changed. It needs one address that still works, or a newer network file.
  An address in the local network file overrides those of the amendments that the file contains, as a move does today. An amendment [names only the addresses that it changes](bugs/amendment-replaces-every-address.md).
- **A forced recovery** may have fewer than f + 1 survivors, so it takes their old certificates without H5 and H8. It needs assumption 1 for all epochs.
- **Offline verifiers** report a certificate's epoch, and know only the amendments that they were given. A contract accepts an earlier epoch for a period on its own clock, since old keys can sign any timestamp.

## Revocation, delegation and retention

V1, V8, the claims of V2 without their timestamps, and [V5's takeover](writer-keys.md#the-model) are modelled, and the rest is not. A key is *ended* by a revocation (V3), by a discarded grant (V4) or by a later delegation (V5).

| | Rule |
|---|---|
| **V1** | Validators sync and forward the highest grant and delegation of each app, and a full pass restores them. A validator refuses every request of an ended key: stores, intents, rounds, marks and proposals. It decides that for each request, together with the vote, and not when the connection authenticates. It still accepts a revoked app's delegations, at most one a second. It keeps the app's head, locks and mark, and serves and repairs its data. |
| **V2** | A validator votes in the completion of an ended key's header only if f + 1 validators, which it asks itself, claim **their own vote for that header, signed at the proposal's timestamp or later**. A validator also claims its head, if that certificate is old (H1). Holding the blob is no claim, and neither is an adopted lock. An ancestor of an accepted head needs no claim. A blob needs k promises from the proposal's timestamp or later. Such completions cause no debt. So once every correct validator has the revocation, no header is certified that none of them had voted for. The question carries the grant and the delegation, so a validator that lacked them has added at most 128 headers. |
| **V3** | Grants are ordered by the first epoch of their admin key, then by serial number, then by hash. A revocation is a grant with a zero quota. The verifier finds the admin key by trying them, latest first, so the grant's format stays. |
| **V4** | An amendment that changes the admin key lists the hashes of the grants that stay. Of earlier keys' grants, only those in the latest list count. A validator discards any other, even one that outranks a listed grant, which the app then presents again. A revocation made after the draft thus ends with the epoch, and the new admin must repeat it. `app revoke` says so while such an amendment is pending. |
| **V5** | The app's key may sign a delegation to a writer key. Delegations are ordered by serial number and then by key, and the app's key itself has serial number 0. Rounds and marks are ordered by their delegation first. **Every signature of a writer key covers its delegation's serial number.** Locks belong to the app, whichever key signed them. The first mark of a delegation inherits no `replacement_end`, and covers 128 sequences. An equivocation proof needs two signatures of one delegation, and is no finding against the app once a later one exists. |
| **V6** | Whatever a writer key signs travels, and is stored, with its delegation. Otherwise nobody can verify an old lock or intent after the next delegation. A restart adopts no lock of an ended key (S9). A full pass after a loss still does, until V8 removes it. |
| **V7** | A certificate's promise lasts for the retention **of its own epoch**. A validator keeps, compares, completes and repairs everything by one horizon: the longest retention of the current epoch, and of each earlier one that it left less than that epoch's retention plus twice `clock_allowance` ago. A new or recovered directory counts as having left them at its start. Past the stored certificate's own promise, a blob delays `ready` only while k validators claim it, and for at most 60 s if they do not deliver. A reader without a certificate of its own then reports expiry only if the fragments are gone too. |
| **V8** | A validator removes an adopted binding lock of an ended key once, in a further full pass, 2f + 1 peers have no binding lock on that header and no head at or above it. Such a lock delays `ready` by at most 60 s. |

A stolen writer key can still extend the chain, or block it for good by signing rivals, until the delegation arrives. With one lying validator it can do so **until the next writer's mark is on q validators**:
the liar reports new confirmed intents of the old key, and that writer cannot tell them from signed headers, so it signs up to 128 of them. The new writer should therefore run `synchronize` at once, which must list the headers of an earlier key that it finished.
`app revoke` and `app delegate` succeed at q answers, which a restart and a full pass both restore. A later grant revives the latest delegation, so after a theft the order is revoke, delegate, grant.

## Formats that the rules imply

[docs/formats.md](../docs/formats.md#amendments) has the amendment, its signatures and the network file, and [docs/protocol.md](../docs/protocol.md#signed-messages) the votes, receipts and attestations.
Every signed message starts with its domain and the network id.

| Structure | Fields | Signed |
|---|---|---|
| Approval | The draft and a vote. Its signer is the validator that was asked | `"certda/v1/approval"`, the signing `epoch`, `attempt`, `amendment_hash`. No timestamp: approvals may be days apart |
| Prepare certificate | A certificate whose subject is `amendment_hash`, and whose timestamp is `attempt` | The same |

| Request | From | Answer |
|---|---|---|
| `GetAmendments { after_epoch }` | Anyone | A page of certified amendments |
| `SubmitAmendment { certified amendment }` | Anyone | Done, once synced (H1) |
| `Approve { draft }`, `Withdraw` | The validator's own operator | The approval, or a refusal with `current_attempt`, `lock` or the seats that H7 counts |
| `GetApproval { attempt, amendment_hash }` | A validator | The approval of that draft, if it is the latest one |
| `GetAmendmentLock` | Anyone | `lock`, with its amendment. Catch-up answers carry its attempt (A6) |
| `SignReservation { attempt, previous }`, `ExchangeReservation { reservation }` | A validator | A vote; the highest reservation, once synced (A7). Catch-up answers carry it too (A6) |
| `Commit { prepare certificate, amendment, timestamp }` | A validator | A commit (A3), or a refusal after A4 |
| `GetClaims { proposal, grant, delegation }` | A validator | Whether the validator claims that header or blob (V2), once it has synced the other two |
| `SubmitDelegation { delegation }` | Anyone | Done, once it is in force and synced |
| Every other request, except `Authenticate` | | Names its epoch, which is also that of its answer. A request of another epoch is refused with the validator's |

Records: each certified amendment with the time at which it was synced (V7); `current_attempt`, the reservation, `lock` and the latest approval, which the next amendment clears;
each app's delegation; each suspended app (H6); each removed lock (V8). Damage to any but the last is a loss of locks. A full disk must still take the first two.

## Counterexamples

Validators V0 to V2 are correct, L lies, and N is new. A and B are rival headers.

| First design | What happens | Now |
|---|---|---|
| An old certificate is accepted if f + 1 validators report its header as a **lock**, head or ancestor | V0, V1 and L certify A. V2 votes for B. Leaked keys forge a certificate for B, and V2 and L confirm it. V0 adopts B, which ends its lock, and V0, V2 and L certify B in the current epoch. A fork | H5 |
| The same rule, silent on a head that too few confirm | V0, V1 and L certify A, and only V1 stores the certificate, which ends its lock. Two epochs later N replaces V0, cannot accept V1's head, and finds no lock. N, V2 and L certify B. A fork with no leaked key | H6 |
| After a loss, an operator approves only attempts "opened since" | A validator can only tell that from the reports' timestamps, and an attempt can be opened again. It approves two drafts in one attempt, and both are certified. Taking the peers' highest attempt instead is safe, but no report proves it, so one liar could exclude the validator for good (by review) | A1, A6 |
| A revoked app's writes are completed if k validators hold them | If that means the blob, the app signs new headers for a stored blob, and they are completed for ever | V2 |
| An ended key's header is completed if f + 1 have locked it | A liar offers a new header to one restarting or recovering validator, and has f + 1 locks | V2 |
| A longer retention applies at once to all that has not expired (by review) | Validators enter the epoch at different times, so a blob can be left on fewer than k. Its holders then owe a repair that cannot succeed, and are not `ready` | V7 |

Each of these mutations is refuted, so each rule is needed:

| Rule | Mutations | Result |
|---|---|---|
| A2 | Two approvals in one attempt; ignore the lock | Two amendments |
| A3 | No commit phase; commit a closed attempt; add up commits of different attempts; no vote window | Two amendments |
| A4 | Clear the lock for a lower attempt, or for the same amendment | Two amendments |
| A4, A5 | Never clear a lock; lock a closed attempt; no withdrawal | The next attempt fails |
| A6, A7 | Close attempts by the clock, with or without a stored decision; restore no lock; approve before a quorum has the reservation; count an answer from before a loss | Two amendments |
| H1, H2 | Clear the locks; vote in a closed epoch; add up votes of different epochs | A fork |
| H1 | Forget unresolved votes; no new vote for the head | Fewer than k holders; a blocked chain |
| H3 | No recovery; count peers of an earlier epoch | A fork, a hidden state, or fewer than k holders |
| H4 | Add up answers of different epochs | A hidden state |
| H5, H6 | Trust all epochs; count locks; f confirmations; count an unconfirmed answer | A fork |
| H7 | Ignore seats that are not `ready`, or liars | Fewer than k holders; two new seats that wait for each other |
| V1, V2 | Restore no revocation; count holders or adopted locks; f claims | A new header is certified |
| V2 | No completion; a head is no claim | A certified state stays hidden |
| V8 | Keep the lock; remove it at 2f peers | A planted lock stays; a rival can get a quorum |
| H9 | Add up answers, promises or absences of different epochs | A signed header is dropped |
| H1, H3 | Clear the round; restore no round or no intent; count peers of an earlier epoch | A signed header is dropped |

## An independent review

It found no fork of a head within the assumptions, and no fault in the safety of A2 to A4. It found these, of which the first three have model scenarios.

| The rule was | What happens | Now |
|---|---|---|
| Only a lock is a claim | V0, V1 and L certify A, and only V1 stores the certificate, which ends its lock. The app is revoked, and two epochs pass. Nobody accepts V1's head, and V0's claim is alone. A stays hidden for good | V2 |
| A full pass adopts an ended key's lock for good | Every replacement is a recovery. L gives each new seat a header that the stolen key signed after its end. Once f + 1 have it, an idle app must sign the thief's header, or is blocked if the thief withholds the blob | V8 |
| H2 restarts only a collector's step, and does not say which quorums stand | A takeover is no single step: it keeps one promise for each seat, and drops at f + 1 of them. A liar of the earlier epoch and one of the later both deny an intent, and a signed header is dropped. Its rival can block the chain | H9 |
| Old certificates below the head are taken from any validator | With leaked keys, L gives everyone a certificate for a blob that does not exist. Nobody is `ready` again, so H7 refuses every amendment. Others forge a state for a read by sequence, an expiry, or an invalid encoding | H8 |
| A certificate of any epoch in which the directory had the seat can show a lost vote | Leaked keys forge a state above the head. Every validator that kept its directory reports a loss, and with more than f none can recover. The network halts | Own votes |
| Repair and `ready` follow the stored certificate's epoch | A certificate with 14 days is hidden, and the retention becomes one day. The completion yields a certificate with one day. After that day new seats do not fetch the blob, and it is lost within its promise | V7 |
| Claims have no timestamp, and were read from `GetPromises` | A revoked app signs its blobs and its head again, and L has them completed, which renews their retention for ever at no charge. That request also names a blob, so it cannot tell two headers of one blob apart | V2 |
| A writer key's signatures do not cover the delegation | The app delegates to W, to X, and to W again. L attaches the third delegation to W's first mark and intents, which then outrank X's. A signed header is dropped | V5 |
| Marks inherit `replacement_end`, and any two signed rivals are a proof | The thief sets it to the maximum, for ever. An ended key can also produce a finding against the app at any time | V5 |
| H7 applies to every amendment | A stolen admin key admits apps that keep more than f validators from `ready`, and so prevents its own replacement | H7 |
| Nothing says whether a suspended validator is `ready` | If it never is, an app whose head cannot be confirmed blocks governance. If it is at once, further replacements can suspend more than f for an honest app | H6 |
| A stored certificate makes a completion needless | Its holder answers `Done`, the completer may not accept the old certificate, and never gets q votes | H1 |
| A withdrawal raises `current_attempt` to the clock | The model raised it above every earlier attempt, and the rule did not: a draft may be ahead of the clock. One withdrawal with a clock in the next year, which A6 makes unasked, also excluded that validator until then | A5 |

The `fragments` model, and most scenarios of the others, checked only invariants, which a scenario that blocks early would pass. Every scenario must now reach a witness,
such as a certificate in the last epoch after every recovery. All did so unchanged.

## Simpler rules tried

| Rule | Result |
|---|---|
| PBFT's view change: q signed reports open an attempt, and fix its amendment | The first design. A temporary model found it safe (352,534 states: two attempts, one wipe), apart from the counterexample above. **Dropped** for Tendermint's locking rule (A2, A4), which needs no reports, no check of a justification, and one command for a retry instead of two |
| Attempts numbered by a counter | **Dropped** for timestamps. Nobody has to agree on the next number, no draft can exhaust the numbers, and a recovered validator needs only its clock |
| The retiring operator serves its fragments until the new seat is `ready` | **Deleted.** k correct holders remain without it. It would help only beyond assumption 4, where f silent liars block the new seat's full pass anyway |
| The next amendment waits for every new seat | **Deleted.** H7 covers it |
| One approval for each validator, for good (S3) | Two drafts block governance |
| q approvals certify, with no commit | Two amendments |
| Trust every old certificate | Enough while assumption 1 holds for ever. After the whole committee has been replaced, the former operators could fork every chain |
| Apply H5 to the previous epoch too | Not modelled. Every certificate in flight at a change would need a second round of votes |

## Revocation as built

V1, V2, V6 and V8 are the fault model's S19 to S21. The code differs from the rules above as follows. Only the first two are covered by the model, in which a repeated vote changes nothing and a head always counts.

| Difference | Why |
|---|---|
| A voter with its own claim asks nobody | It adds no voter, and no later timestamp. So an ordinary completion polls only from the validators that missed the write |
| A head is always a claim, with its certificate's timestamp | It needs no test for an old certificate |
| A blob needs f + 1 promises, through the same request as a header (`GetClaim`) | `GetPromises` does not carry the revocation. A validator that missed it, while all others restarted and lost their queues, would have vouched for new blobs for ever |
| An ancestor needs claims for its blob, and a second certificate of a state needs claims for the header | Without any claim, the thief signs expired states again, and a liar stores their blobs at no charge. Still possible: two final headers with one blob can renew it in turn |
| A revocation removes the locks of a restart | A validator that was down may hear the liar first, so "adopt none" depended on the order of the answers |
| At a saturated sequence, V8 needs peers without any binding lock there | The three locks also stand for a discarded fourth, which may be the forgotten vote |
| The signature of an ended key admits no proof of an invalid encoding | Found by reading: at a zero rate the debt is a constant 60 s, exactly the most at which a signature suffices. A liar could have stored proofs without limit |
| An ended key's intent is resolved if too few have promised its blob from the intent's timestamp | Voters would refuse it, and each recovery would wait 60 s for it to become undecided. A vote still waits, since it stands for earlier ones too |
| A zero in either rate is a revocation | Earlier releases admitted no write at a zero rate either. Their command line could not sign one |

The threshold is f + 1 and not k, although a hidden certificate has k correct signers: with n = 5, two votes already keep a reader from ruling the header out.
The summaries of a background pass have only the grant's serial number, so it does not settle a tie. Forwarding and the first round of a start do.

Revocations were first drawn in a quarter of all seeds. That changed the runs of the seeds that once failed, and 49452 then met an older defect in an app that was never revoked
([since fixed](bugs/unseen-lock-after-upgrade.md#only-for-headers-from-before-the-upgrade)). They now have a range of seeds of their own, like long outages. Of its first 1,000, two fail (500353 and 500903),
both on a dishonest app that is never revoked, whose hidden header gets `Fenced` in the same way. The tests in `revocations.rs` catch each of the 15 mutations of these rules.

One case waits until the next grant. A revocation interrupts a header at exactly f validators (one, with n = 4), and another validator later loses its disk and adopts the lock.
It then has f claims and 2f refutations, so it is neither completed nor removed, and the head reads as pending. The same answers would follow from a certificate of those f, the lost disk and f liars.
A test met this by accident. A hidden certificate can end the same way if its signers are wiped in turn before it is completed, since `ready` waits for the blob and not for the pending state.

## State counts

`cargo test -p certda-core --test epoch_model -- --include-ignored --nocapture --test-threads 3` prints them, and each mutation's trace.
Symmetric validators are merged. Scenarios marked * are ignored by default, and the others take about 13 s of CPU time together.

| Model | n | Scenario | States |
|---|--:|---|--:|
| `agreement` | 4 | Two drafts and a liar, as in all its scenarios. Three attempts | 159,540 |
| | 4 | Two attempts, a wipe, then A5 from every state | 307,049 |
| | 4 | Two attempts and two wipes | 356,101 |
| | 4 | * Four attempts | 8,219,065 |
| | 4 | * Three attempts, a wipe, then A5 | 23,811,162 |
| | 4 | * Three attempts and two wipes | 41,248,390 |
| `handover`, an equivocating app | 4 | A new seat, a liar and a wipe | 14,517 |
| | 4 | A new seat, a liar and a chained vote | 59,947 |
| | 4 | Two new seats in a row, a liar and leaked keys | 142,439 |
| | 4 | A liar leaves, another joins, and keys leak | 102,914 |
| | 7 | Two new seats at once, and two liars | 377,886 |
| | 4 | * A liar leaves, another joins, and a wipe | 741,375 |
| | 4 | * Two new seats, a liar, and a wipe that forgets the amendments | 871,913 |
| | 4 | * Two rotations, a liar, a chained vote, a wipe and leaked keys | 1,330,930 |
| | 4 | * Two chains of two headers, a new seat, a liar and two wipes | 3,542,750 |
| | 4 | * Two new seats, a liar, a chained vote and leaked keys | 15,357,350 |
| | 7 | * Two liars, of which one leaves while another joins, and a wipe | 684,856 |
| | 7 | * A rotation, a new seat, two liars and leaked keys | 6,425,987 |
| `handover`, an honest app's progress | 4 | Two headers, two rotations, a liar and leaked keys | 125,072 |
| | 4 | The liar and another seat are replaced, and a wipe | 156,363 |
| | 4 | * Two headers, a rotation, the liar is replaced, and keys leak | 375,403 |
| | 7 | * A rotation, a new seat, a liar and leaked keys | 752,836 |
| `fragments` | 4 | Two new seats and a wipe | 201,365 |
| | 4 | A liar leaves, and another joins | 7,609 |
| | 4 | * All four seats in turn, the liar first | 527,750 |
| | 7 | * Two new seats and a liar | 2,044,784 |
| `intents`, `fast_quorum` 3 and 4 | 4 | A new seat and a liar | 48,097 and 51,399 |
| | 4 | * A liar leaves, and another joins | 18,552,802 and 18,811,384 |
| `revocation` | 7 | Two wipes, with 0, 1 and 2 liars | 11,418, 6,613 and 3,482 |

None has a violation. Four larger scenarios were given up without a result, three of them at 5 GB of memory: four attempts with a wipe; two new seats with a chained vote, a wipe
and leaked keys; an honest chain of two headers with two new seats and leaked keys; and two new seats in a row with leaked keys at n = 7.

## What the models leave out

- Only `agreement` runs product code. Steps are atomic, and a full pass is one step at its common instant; `model_check` covers its rounds, clocks and crashes.
- Clocks: the vote window appears only as "a forgotten vote joins no certificate after the recovery". Amendments are chosen with n = 4 only, and the handover takes them as agreed.
- `intents` has one header, two writers and no wipe, and checks no progress. Marks, lost blobs, and H5 and H6 for writers are only reviewed.
- H7 appears as assumption 4, at the instant of the certificate. The real check sees no liars, and may be days older.
- `handover` lets anyone vote for any signed header at any time. In the product only a lock has the app's signature, and a head has none.
  If rival locks keep a header from a new quorum, and at most f validators stored its certificate before it became old, it is never accepted.
- More than one app, so H6's suspension is modelled as a full pass that does not end. Progress means that correct validators can always reach the goal; it does not show that a completer takes those steps.
- Expiry. A head that H5 does not accept, and whose blob has expired, needs its bytes again.
- H8. A certificate that a client brings itself, as in an Alt-DA commitment, is verified offline, under assumption 3.

## Choices in the code

| Question | Options | Chosen |
|---|---|---|
| Where a certificate has its epoch | A new `u32` field: 4 more bytes in each stored certificate, and a new tag and a second reader for each record, checkpoint and log that holds one. Or the upper half of the bitmap's `u32` length, which was always 0 | The second. Nothing grows and nothing migrates, and files of epoch 0 stay version 1, which released verifiers read. It limits a network to 65,535 amendments |
| How an answer names its epoch | A field in each vote and response. Or the request's epoch, checked before the request and again when its response is ready | The second: one check in the server covers every response. `WrongEpoch` then does not mean that the request had no effect |
| An amendment's seats | All keys, which is 18 KB with 100 validators. Or only the changed ones | The changed keys, and all addresses: validity must not depend on the addresses in a local file |
| Connections at a change | Close all. Or only those to a changed seat, and those of peers | The second. 300 apps would repeat 30,000 handshakes, and lose their congestion windows. Not measured |
| `current_attempt` in a new epoch | Reset it, as first specified. Or keep it | Release 0.3.0 kept it, for a validator that approves in epoch e + 1, loses its disk and recovers in epoch e. It is now reset: a quorum of e + 1 has stored the reservation, so that full pass meets the later epoch, as it must for the locks |

The `agreement` model calls `AgreementState` with real signatures, through a cache of its results, and a mutation alters the call's input or result.
Before reservations were added, its scenarios reached exactly the state counts of the model's own rules. All 17 mutations are refuted.

With 100 validators, on one core of a busy Zen 5 in the test profile, as the minimum of many calls in each of three alternating runs:

| | One committee in the code | A committee for each epoch |
|---|---|---|
| A batch of 64 certificates of one epoch | 1.90, 1.91, 1.95 ms | 1.91, 1.90, 2.15 ms |
| One certificate | 314, 312, 320 µs | 313, 313, 371 µs |
| Applying an amendment that replaces one seat | | 1.0 to 1.3 ms |
| The network file in epoch 0, and after 100 such amendments | | 45 and 486 KB, read in 12 to 18 ms (on several cores) and 121 to 138 ms |

## Implementation

Paths are in `crates/certda-*/src`.

| What exists | Where | Use |
|---|---|---|
| `Network`, `Committee` | core: `network`, `committee`, `network_file` | An immutable chain of committees, whose getters describe the latest. `VoteMessage`, `VoteAggregator` and `AttestedHeader::sign` use that epoch, and `Certificate::verify` and the batches each certificate's own. `UnknownEpoch` is no proof of a lie |
| `Amendment` and its validity | core: `amendment`, `amendment_chain` | Edit the result of `create_amendment`, with `SeatChange::sign` and `AdminChange::sign`. `check_amendment` checks a draft's. `apply_amendments` verifies certified ones and returns the next `Network`, and `to_toml` stores it |
| `Draft`, `Approval`, `PreparedAmendment`, `AgreementState` | core: `draft`, `agreement` | A1 to A7, the clock check and H7. Each rule returns the next state, and only a state yields a signature |
| `SharedNetwork`, `EpochAnswers` | core: `shared_network` | One handle for each node. `epoch()` is one atomic load. Create `EpochAnswers` **before** sending: `insert_answer` fails once the epoch has ended |
| `AcceptedCertificate`, `OldCertificate` | core: `acceptance` | H5, H6 and H8. For `last_expired`, use `EpochAnswers::is_confirmed`: that confirms no header |
| `create_following_pool`, `Server::with_network` | net: `pool`, `link`, `server`, `epoch_check` | Both follow the handle. Calls to a changed seat fail as `Unreachable` until its connection has closed. The server closes a peer's connection at its first request in a later epoch |
| `GetAmendments`, `fetch_amendments` | net: `amendment_fetch` | One verified page from one validator, whatever its identity key. It has no timeout, and verifies on the caller's task |
| Fixtures | core: `testing`; `tests/vectors/amendments.json` | `replace_validators`, `certify_amendment`, `certify_statement` |

3b to 3e can be built in parallel. 3b needs step 1 for V3, 4 needs 3c, and 5 needs 1. New records go at the end of `Record`, and a field of `AppState` after those that the store encodes.

| Step | It must |
|---|---|
| 1. Revocation: V1, V2, V6, V8, the order of V3 | Add `AppState::is_key_ended` as the only test of that, `Refusal::Revoked`, the record `LockOmission` and `GetClaims`. `app revoke` uses a serial number above the highest of q answers |
| 3b. Governance: V3, V4 | Built. [governance.md](governance.md) has its choices, and where it differs from these rules |
| 3c. Handover: H1 to H3, H5, H6, H8 | Built. [changing-epochs.md](changing-epochs.md) has its choices, and where it differs from these rules |
| 3d. Clients: H4 to H6, H8, H9 | Built. [following-epochs.md](following-epochs.md) has its choices, and where it differs from these rules |
| 3e. Other verifiers | Built in [the TypeScript client](typescript-client.md#old-certificates), [the contracts](evm-verifier.md#amendments) and `checks/promises` |
| 4. Retention: V7 | Built. [changing-retention.md](changing-retention.md) has its choices, and where it differs from these rules |
| 5. Writer keys: V5, V6 | Built: see [writer-keys.md](writer-keys.md) |
