# Cheap intents

## The problem

In 0.2.0 a validator checked three Ed25519 signatures for a block: the blob's proposal, the intent and the header. A profile put them at 19% of its time.
The blob's vote also became overdue after 4 s, so a backlog started completions, which made the backlog longer.

The write without a log sends the intent with the fragment. Three savings were proposed for it:

1. Check only the header's signature. An intent arrives on the app's authenticated connection and yields no certificate, so whoever relies on it can check it later.
2. Let the confirmation wait for the remaining answers, while they usually come sooner than a round trip.
3. Do not hurry to complete a prepared blob, since it can hide no certificate.

## The review

An independent review, by reading, came before the code. It found no way to certify two headers, and these faults of the proposal:

| | Find | What was built | Test in `certda-validator` |
|---|---|---|---|
| 1 | If a `Prepare` wrote a blob vote, one with an invalid signature would overwrite the valid proposal of a hidden certificate, which nobody could then complete | It writes none. The completion goal is derived from the stored intent | `a_prepare_stores_its_unverified_intent_*` |
| 1 | With no completion at all, disks that are replaced one after another lose the blob of a confirmed intent, and block the chain | A recovering peer waits for that goal before it is `ready` | `a_confirmed_blob_outlasts_*` |
| 1 | A confirmed or adopted intent has no fragment. Counted as a lost one, it would block `ready` | No intent counts as a promise | `a_confirmed_intent_without_any_fragment_*` |
| 2 | Voters refuse an invalid intent for ever, so its holders would keep a peer from `ready` | The holder checks the signature before it polls, and ends the goal | `an_intent_with_an_invalid_signature_*` |
| 3 | One invalid record rejected a whole catch-up answer. Correct peers now report invalid intents, so one app could keep a validator from ever voting | The first invalid intent ends the adoption of that app's, and the answer counts | `an_invalid_intent_ends_the_adoption_*` |
| 3 | An intent raises the round, so an unchecked round would let a liar refuse all writers | A round is always checked, once | The same, and `a_round_or_mark_without_the_signature_*` |
| 4 | A full pass was to wait until it had omitted a prepared intent or got its fragment. With n = 4, `fast_quorum` 3 and one holder, neither ever happens | The pass adopts the intent and ends. `fast_quorum` outside q to n is refused | `an_intent_that_can_be_neither_*` |

Its other finds concern the writer: a confirmation counts only toward q, an answer's age counts from the send, the wait of saving 2 is capped,
a `StaleRound` is verified, and intents rank by round, confirmation and timestamp.

## When an intent's blob is completed

| Option | Result |
|---|---|
| After 4 s, like a vote | A backlog gets completions. Rejected |
| Only when a recovering peer asks | An abandoned blob stays on too few validators until the next loss, when it may be too late. Rejected |
| After the vote window plus twice the clock allowance (40 s), or after 4 s if a recovering peer waits for it | Chosen. A write that takes 35 s causes no poll |

Late certificates extend either timeout by up to 30 s, as for votes. A peer's request names the age that it waits for, so only older intents are hurried.
A liar can always ask, which restores the 4 s of 0.2.0 and nothing worse. An audit asks without an age, and does not wait for intents.

At first every validator with the intent polled and led. But a confirmed intent is free and can name any blob. Two apps could make all validators download
one's refused uploads every 30 s for the other's intents, which no voter accepts. Now only a holder acts, after it has checked the blob's app in its own fragment.
For the same reason, only a prepared intent exempts its blob from the limit of 128 overdue votes.

A blob vote records when its window opened, so that a recovering peer need not wait for later uploads. An intent does not: that would take a global
mutex for each block. The price is that an upload which is abandoned within 40 s after a loss can delay that validator's `ready` by one more vote window.

## Omitting a prepared intent

A validator with a prepared intent and no fragment helps a takeover neither to drop the header nor to retrieve its blob.

| Option | Result |
|---|---|
| Decide once, at the end of the full pass | Needs no new record. But a peer that is down at that instant leaves the intent there for good |
| Adopt it, and remove it in the background | Chosen. It needs `GetIntents` and the record `IntentOmission`. The work follows from the stored state, so it survives a restart, and covers a damaged fragment and a torn write too |

The proposed rule only counted the peers that lack the intent. It needed two more conditions:

- A peer also lacks an intent that it has superseded. If a takeover has confirmed the same header in a later round, omitting the earlier intent would hide a signed header.
  So a peer counts only once its head, mark and confirmed intents are merged.
- After damage, this validator may have answered the `Prepare` a moment ago, and the writer may still collect the other answers. So the first poll waits 40 s after any loss.

An ordinary restart now adopts rounds, marks and confirmed intents too, since there is only one catch-up request. That is safe: an adopted intent
answers no writer, and shows a takeover only what the reporting peer would have shown it.

## What a takeover costs

A takeover sends `StoreBlob`, `ConfirmIntent` and `Propose` for each of up to 64 candidates, often when the app has just used up its burst.

| Option for `StoreBlob` without a fragment | Result |
|---|---|
| Charge a request, as for any blob | A block costs two requests, and three where the fragment is missing. At 8 requests a second, a full window would wait 8 s by calculation |
| Free if an intent names the blob | Intents are free, so an app could renew any number of blobs and have them completed without quota |
| Each paid blob covers one renewal until its state follows. A miss is free | Chosen. A block costs one request however it is finished |

Rounds, marks, confirmations and renewals share a limit of 200 a second plus four times the quota. At four times the quota alone, as in 0.2.0, a small quota would throttle
a takeover. Certificates get at least 32 a second for the same reason. A promise waits for the app's submitted head, and batches start at least 40 ms apart,
so a takeover before every write reaches 25 writes a second in virtual time.

A takeover drops a header on q answers of `MissingFragment`. 0.2.0 gave that answer from the index alone, also while a fragment awaited its commit,
and on a validator that had just lost its disk. It now syncs the log, checks that the validator votes, and reads again.

The saving in CPU time was not measured by itself.

Each of twelve mutations of these rules failed at least one test.
