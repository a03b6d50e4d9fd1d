# Epochs: changing the committee, and ending a key

## Problem

The committee was fixed. An operator who quit or leaked a key used up one of the f faults for ever, and an app with a stolen key could not be stopped.
The rules below were modelled before any code, in `crates/certda-core/tests/epoch_model`, and are the specification for that code.
They replace a first design, in which the models and a review found [the faults listed below](#counterexamples).
A rule marked *not modelled* has only been reviewed. S1 to S18 are in the [fault model](../docs/fault-model.md#safety-rules).

A *seat* is a validator index. n, k and the network id never change. An *amendment* ends one *epoch* and defines the committee of the next.
Epoch 0 is the first network file. A *new seat* is one whose validator starts without the previous validator's directory.

## Assumptions

1. In each epoch, at most f of its keys are dishonest or leaked.
2. For epoch e, that must stay true until every correct validator has entered epoch e + 2. After that all its keys may leak, and no validator's head, and no head
   read by a client that knows epoch e + 2, is affected. An amendment that changes nothing shortens the wait.
3. Whoever still starts from a network file of epoch e or e + 1, or verifies a certificate of epoch e offline, needs assumption 1 for e for as long as they do.
   That includes a validator that lost its disk: give it a current network file.
4. For P1 and P4, a new seat counts among the f from the approval of its amendment until it is `ready`. A liar can hide a certified amendment and show it at the worst time.

## Choosing an amendment

Each validator keeps two values for the next amendment: `current_attempt`, initially 0, and `lock`, a prepare certificate or none. It syncs them before a signature leaves.

| | Rule |
|---|---|
| **A1** | A *draft* is an amendment and an *attempt*, which is the time at which the draft was made. Anyone can make one. A retry is the same amendment with a later attempt. |
| **A2** | On its operator's command, a validator *approves* a draft if the attempt is above `current_attempt` and at most `clock_allowance` ahead of its clock, if `lock` is none or for the same amendment, and if H7 allows it. It sets `current_attempt` to the attempt. q approvals of one draft are a *prepare certificate*. Repeating the command returns the stored approval. |
| **A3** | Given a prepare certificate whose attempt is at least `current_attempt`, a validator makes it its `lock`, sets `current_attempt` to its attempt, and signs a *commit*. This needs no operator. A commit is a vote under S4: it has a timestamp in the vote window, and q commits with one attempt and one timestamp certify the amendment. |
| **A4** | Given a prepare certificate whose attempt is below `current_attempt`, a validator signs nothing. If the certificate is for another amendment than `lock`, and of a higher attempt, it clears `lock`. Otherwise it ignores it. |
| **A5** | On its operator's command, a validator *withdraws*: it raises `current_attempt` to its clock. If a change is stuck, all operators withdraw, and then approve a new draft of the highest lock's amendment, or of any amendment if there is no lock. No liar can make that attempt fail. |
| **A6** | After a loss, a validator approves and commits nothing until its full pass (S10) ends. It then withdraws, and takes the highest lock in the answers as its own. |

Validators poll each other's latest approval and lock, so whoever sees q approvals forms the prepare certificate, and every lock reaches everyone.
Holders of a lock collect the commits in turn, as in a completion (S15). So the ordinary change takes each operator one command, and so does a retry with a rival draft.
A withdrawal is needed only if liars keep revealing prepare certificates late. It does not cancel an amendment that is already prepared.

Why it is safe: q commits in attempt a leave f + 1 correct validators locked before they approve anything later. The first later prepare certificate for another amendment
needs one of them, and only such a certificate could have cleared that lock. A6 works because a full pass ends more than twice `clock_allowance` after the start,
which is later than any attempt that the validator can have entered before.

An amendment is valid if all of these hold (*not modelled*):

- Its epoch is the next one, and it names the hash of the previous amendment, or the network id.
- It changes the keys of at most f seats.
- Each new key has never been in this network, and comes with its owner's signature. That signature does not cover the amendment, so a new operator signs once, before the draft exists.

A validator or client never accepts a second amendment for an epoch that it has.

## Changing the epoch

| | Rule |
|---|---|
| **H1** | A validator that sees the next certified amendment syncs it, and from then on signs and answers only in the new epoch. It keeps its heads, locks, rounds, intents, marks and unresolved votes. It votes again for a header that it has locked or that is its head. One that has lost its seat stops, and has no further duty. |
| **H2** | Votes, receipts and answers name their epoch, and those of different epochs never add up. The side that lags fetches the amendments, and a collector then starts its step again. The app's signatures name no epoch, so any later committee can complete a write. |
| **H3** | A new seat starts as after a loss of locks (S10, S11). Every full pass and full comparison counts only peers in the validator's own epoch, and starts again when that changes. Those peers must have resolved their votes of earlier epochs too. `--init` is refused after epoch 0. |
| **H4** | A reader counts q answers of one epoch, each from that epoch's identity key. If any answer proves a later epoch, it moves there and starts again. Clients store their epoch, and never go back. |
| **H5** | A state certificate of the current or the previous epoch is accepted as a head, as today. An older one is accepted only if f + 1 validators of the current epoch report that header **as their head**. A lock is no confirmation. This applies to validators, readers and writers, and to every path that can move a head: submission, catch-up, repair, completion, a mark, and a proposal's predecessor. |
| **H6** | An answer whose head for an app is not accepted, and is above the highest accepted one, does not count for that app: not in a full pass, a takeover or a read. A recovering validator that therefore has fewer than 2f + 1 answers for an app is *suspended* for it: it casts no vote and gives no counted answer there, and keeps asking. Other apps are unaffected. |
| **H7** | A validator approves an amendment only if the seats whose keys it changes, and the seats that have not just reported `ready` in the current epoch, are together at most f. The check is skipped for the amendment of its `lock`, since A2 leaves it no other. The default is one seat for each amendment. |

Consequences:

- Once an epoch has a certificate, no earlier epoch can muster q answers. So q answers of one epoch prove that no later certificate existed when the read began.
  A gateway answers 503 for a certificate of an unknown epoch until it has such answers, and only then calls it invalid.
- H7 permits the replacement of a new seat that never becomes `ready`. "Wait until every new seat is `ready`" would not.
- A head that fewer than f + 1 validators accepted before its certificate became too old is certified again by the holders of its locks (S15). They must not take that certificate
  for a resolution of their votes. If the head's ancestors lack certificates too, the completer goes on to the head without waiting for theirs, since the head's holders refuse to vote below it.

*Not modelled:*

- **Rotation.** A validator keeps its directory, with no recovery, only if it holds the seat's seed for both epochs. It erases the old seed once it has synced the amendment.
  A directory whose validator has ever lost its seat counts as a loss. After a compromise, use a new directory.
- **Own votes.** S10's "certificate with a vote of its own" applies only to epochs in which this directory had the seat. Attestations name their epoch, and are signed again after a rotation.
- **Amendments verify themselves,** so a client fetches them from any validator without checking its identity key, which may have changed. It needs one address that still works, or a newer network file.
- **Offline verifiers** report a certificate's epoch, and know only the amendments that they were given. A contract accepts an earlier epoch for a period on its own clock, since old keys can sign any timestamp.

## Revocation, delegation and retention

V1 and V2 are modelled, and V3 to V7 are not. A key is *ended* by a revocation (V3) or by a later delegation (V5).

| | Rule |
|---|---|
| **V1** | Validators sync and forward the highest grant and delegation of each app, and a full pass restores them. A validator refuses every request of an ended key: stores, intents, rounds, marks and proposals. It keeps the app's head, locks and mark, and serves and repairs its data. |
| **V2** | A validator completes an ended key's header only if f + 1 validators claim **their own vote for that header**. Holding its blob is no claim, and neither is an adopted lock. An ancestor of a certified header needs no claim, and a blob needs k holders, as today. Such completions cause no debt. So once every correct validator has the revocation, no header is certified that none of them had voted for. |
| **V3** | Grants are ordered by the first epoch of their admin key, then by serial number, then by hash. A revocation is a grant with a zero quota. The verifier finds the admin key by trying them, latest first, so the grant's format stays. |
| **V4** | An amendment that changes the admin key lists the hashes of the grants that stay. Of earlier keys' grants, only those in the latest list count. A validator discards any other, even one that outranks a listed grant, which the app then presents again. The new admin repeats any revocation made after the draft. |
| **V5** | The app's key may sign a delegation to a writer key. Delegations are ordered by serial number and then by key, and the app's key itself has serial number 0. Rounds and marks are ordered by their delegation first. Locks belong to the app, whichever key signed them. |
| **V6** | Whatever a writer key signs travels, and is stored, with its delegation. Otherwise nobody can verify an old lock or intent after the next delegation. A restart adopts no lock of an ended key (S9). A full pass after a loss still does. |
| **V7** | A certificate's promise lasts for the retention **of its own epoch**. Readers, repair and `ready` use that. The store deletes by one horizon: the longest retention of the current epoch and of each earlier one that this validator left less than that epoch's retention plus twice `clock_allowance` ago. A new or recovered directory counts as having left them at its start. A finite retention never follows an unlimited one. |

A stolen writer key can still extend the chain, or block it for good by signing rivals, until the delegation arrives. The next writer must finish the thief's confirmed intents, which may be certified.
With a lying validator, the thief can also plant a rival lock on each validator that recovers later, until the app certifies that sequence.

## Formats that the rules imply

Every signed message starts with its domain and the network id. Votes are BLS signatures by the vote key of the named epoch.

| Structure | Fields | Signed |
|---|---|---|
| Amendment | `epoch`, `previous_hash`, each seat's address and keys, `admin_key`, `kept_grant_hashes` if that key changes, `retention`, the new keys' signatures | Its hash covers all of them |
| A new validator's signature | By its identity key, beside the vote key's proof of possession | `seat`, `identity_key`, `vote_key` |
| A new admin's signature | By the admin key | `admin_key` |
| Approval, prepare certificate | `attempt`, `amendment_hash`, signer or bitmap, signature | The signing `epoch`, `attempt`, `amendment_hash`. No timestamp: approvals may be days apart |
| Commit, certified amendment | The amendment, `attempt`, `timestamp`, signer or bitmap, signature | The signing `epoch`, `attempt`, `amendment_hash`, `timestamp`, in another domain |
| Vote, certificate | Gain `epoch`. A stored one without it is of epoch 0 | Today's message, whose constant 0 becomes the epoch |
| Receipt, attestation | Gain `epoch` | Gain `epoch` |
| An app's signatures | Gain an optional delegation | Unchanged, with the constant 0 |
| Delegation | `app_id`, `serial_number`, `writer_key` | All three, by the app's key |

| Request | From | Answer |
|---|---|---|
| `GetAmendments { after_epoch }` | Anyone | A page of certified amendments |
| `SubmitAmendment { certified amendment }` | Anyone | Done, once synced (H1) |
| `Approve { draft }`, `Withdraw` | The validator's own operator | The approval, or a refusal with `current_attempt`, `lock` or the seats that H7 counts |
| `GetApproval` | Anyone | The latest approval and `lock`, each with its amendment. Catch-up answers carry `lock` too (A6) |
| `Commit { prepare certificate, amendment, timestamp }` | A validator | A commit (A3), or a refusal after A4 |
| Every other request and answer | | Names its epoch. A request of another epoch is refused with the validator's |

Records: each certified amendment with the time at which it was synced (V7); `current_attempt`, `lock` and the latest approval, which the next amendment clears;
each app's delegation; each suspended app (H6). Damage to the first two is a loss of locks. An answer to `GetPromises` says whether a lock is an own vote (V2).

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
| A6 | Reopen attempts; restore no lock | Two amendments |
| H1, H2 | Clear the locks; vote in a closed epoch; add up votes of different epochs | A fork |
| H1 | Forget unresolved votes; no new vote for the head | Fewer than k holders; a blocked chain |
| H3 | No recovery; count peers of an earlier epoch | A fork, a hidden state, or fewer than k holders |
| H4 | Add up answers of different epochs | A hidden state |
| H5, H6 | Trust all epochs; count locks; f confirmations; count an unconfirmed answer | A fork |
| H7 | Ignore seats that are not `ready`, or liars | Fewer than k holders; two new seats that wait for each other |
| V1, V2 | Restore no revocation; count holders or adopted locks; f claims | A new header is certified |
| V2 | No completion | A certified state stays hidden |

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

## State counts

`cargo test -p certda-core --test epoch_model -- --include-ignored --nocapture --test-threads 3` prints them, and each mutation's trace.
Symmetric validators are merged. Scenarios marked * are ignored by default, and the others take about 13 s of CPU time together.

| Model | n | Scenario | States |
|---|--:|---|--:|
| `agreement` | 4 | Two drafts and a liar, as in all its scenarios. Three attempts | 159,540 |
| | 4 | Two attempts, a wipe, then A5 from every state | 197,847 |
| | 4 | * Four attempts | 8,219,065 |
| | 4 | * Three attempts, two wipes, then A5 | 21,528,202 |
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
| `revocation` | 7 | Two wipes, with 0, 1 and 2 liars | 5,120, 2,902 and 1,532 |

None has a violation. Four larger scenarios were given up without a result, three of them at 5 GB of memory: four attempts with a wipe; two new seats with a chained vote, a wipe
and leaked keys; an honest chain of two headers with two new seats and leaked keys; and two new seats in a row with leaked keys at n = 7.

## What the models leave out

- They contain the rules, and run no product code. Steps are atomic, and a full pass is one step at its common instant; `model_check` covers its rounds, clocks and crashes.
- Clocks: the vote window appears only as "a forgotten vote joins no certificate after the recovery". Amendments are chosen with n = 4 only, and the handover takes them as agreed.
- Intents, marks and takeovers. A new seat restores them as a wiped validator does, but H2, H5 and H6 for writers are only reviewed.
- More than one app, so H6's suspension is modelled as a full pass that does not end. Progress means that correct validators can always reach the goal; it does not show that a completer takes those steps.
- Expiry. A head that H5 does not accept, and whose blob has expired, needs its bytes again.
- **History under leaked keys.** H5 protects heads. A lying validator with an old epoch's keys can still offer a forged state below the head, or a forged blob certificate.
  A read by sequence would return the first, and the second would keep its recipient from `ready`. A replay, which follows the hashes to the head, detects the first.
  To keep outsiders from doing this, validators take certificates older than the previous epoch only from validators, and store none above the head.
