# How a running validator changes its epoch

## Problem

[epochs.md](epochs.md) specifies the change (H1 to H8). This file records how validators implement it, in `certda-validator/src/epochs/`, and where they differ.
The differences have had [one independent review](epoch-review.md), and the models do not include them. The simulation does.

## Where the code differs from the rules

| Rule | The code | Why |
|---|---|---|
| H5, H8: only `f + 1` heads move a head | `f + 1` peers that store a certificate with that subject and timestamp move it too | One of them is correct, and stored it while it was recent or by this rule, so its header is final. Otherwise a comparison skips every state above the head, accepts the head in its last batch, and ends with a gap |
| H5 confirms a header | A confirming head must also have that timestamp or a later one | Leaked keys can date a true header in the future. The validator would then owe a blob that has expired, and never be `ready` |
| H8: bucket summaries, hashes and proofs confirm too | Validators use one request, `ConfirmCertificates`, and ask `f + 1` peers for each batch of 1,024 | One mechanism for all paths. By calculation it adds 1.4 KB for each old certificate with 100 validators, beside a fragment of 16 KB |
| H8: a later certificate for its subject excuses an unconfirmed one | Any stored certificate that covers its blob does | A state's certificate resolves the vote for its blob, so no other signer would certify that blob again. Its holder would never count |
| H8: a peer with an unconfirmed certificate does not count | It counts in the first pass of a comparison, if `2f` peers have answered the poll. Denials and `ready` need the later passes | A validator completes nothing before its first pass, and only a completion confirms the certificate. After a power loss with f silent liars, all would wait for each other |
| H1: the completer goes on to the head without its ancestors' certificates | It sends its pending headers in `ProveAncestors`, and the head's holder votes for the ancestors | Voters follow no chain whose proposals have left the vote window (S14) |
| H6: a suspended validator casts no vote | It votes in the completions of blobs and of final headers | Neither involves a lock. Without it, f liars leave the app's votes unresolved, and no restarted validator becomes `ready`. A test found that |
| H6: other apps are unaffected | A page of `ListApps` with a suspended app does not count | The page has one flag |
| H6 suspends an app with too few answers | A recovery suspends every app for which any answer did not count, and a further full pass over those apps follows at once | The first pass needs no count for each app. A restart suspends nothing: the holder of an unconfirmed head and f liars would keep it from the completion that confirms the head |
| Amendments and suspensions are records, which a full disk still takes | They are in the file `epochs`, and the format mark has its epoch. With no free block, the validator stays in its epoch and retries | The seat must be known before the log can be opened. Entering an epoch without a sync could reopen the previous one |
| Attestations: does a new seat's replace its predecessor's? | Each seat has one for each epoch | A lying successor could otherwise remove the only attestation of a final header |
| Receipts | Only those of the current epoch allow a late vote | A completer collects them again in its next attempt |

## Choices

| Question | Options | Chosen |
|---|---|---|
| Reading the latest network | A lock and an `Arc` for each use. Or a table of every network that the process has published | The table. `SharedNetwork` dereferences with three atomic loads, so the write path has no new lock |
| Counting answers of one epoch | `EpochAnswers` in each poll. Or a transport that fails every call that spans a change | The transport. It covers each broadcast at once. Only the full pass, the comparison, the omission of locks and the suspension compare epochs themselves |
| Learning of an amendment | Poll. Or fetch after `WrongEpoch`, and from an unreachable peer every 10 s | The second, since anti-entropy contacts a peer every second. Whoever certifies an amendment sends it to all before its own sync, so all sync at the same time |
| The second seed of a rotation | A setting and a reload. Or the file `KEY.next`, read when the amendment arrives | The file. An operator cannot forget a reload, and one rename erases the old seed |

## What the simulation found

- `tokio::sync::watch` wakes its receivers in a random order, so seeds with an epoch change did not replay. `OrderedWatch` replaced it there.
- A writer took the refusal of an old head in its mark for a permanent error. The validator now answers `CatchingUp`.
- A reader needed `f + 1` equal certificates of an invalid encoding, but correct validators hold different proofs.
- Of seeds 300,000 to 301,999, two failed `P4_no_progress`: 300564 and 301995. In both a liar blocks a header that few validators hold, as in cases that the fault model lists without an epoch change. Both were [examined later](simulation-release-0.3.md#failures). Seeds 450,000 to 451,999, which add delegations, passed.
- A state that was completed over an old proof of an invalid encoding stayed in the missing lists for good: a batched fetch reports no old certificate, so no repairer renewed the proof. A repairer now uses its own.
- Seed 460217: one correct validator had five states of a replaced key, whose head had become old. Another had voted for them, and a liar was silent. The holder claimed only its head, so the first of the five
  had one claim, and the third correct validator never voted in its completion. A stored certificate is now a claim, like a head: a quorum has voted at its timestamp. That change has had [one review](independent-reviews.md#review-of-the-last-changes-before-030).
- An app can wait for good if its head is on at most f validators when it becomes old, and its blob expires before a completion. That takes two epoch changes and a whole retention without a completion, which the simulation's retention of 10 to 40 s allows. The run then requires no progress of that app, and counts `epoch/stranded_head`.
