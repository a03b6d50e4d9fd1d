# The TypeScript client relies on its gateway for certificates of old epochs

**Open.** **Found by** a review of the documents, which admitted it.

**Symptom.** A dishonest gateway that has a quorum of an old epoch's keys can serve a forged chain, with a forged head. By default the client accepts it.

**Cause.** Validators confirm an old certificate only in unsigned answers, which this client cannot reach.

**Why no change of the client fixes it.** The premises are that the client talks only to a gateway, that all keys of an old epoch may leak, and that an app which has been idle for two epochs stays readable.
For such an app, every signature that a gateway can show is by old keys. The forger can make the same signatures for any other chain, so the client cannot tell the two apart.
A forger can present every app as idle, so a check that applies only to active apps stops no attack.

| Option | Result |
|---|---|
| Yield an old block only once hashes link it to the head | The forger shows an old head. Every honest replay reads the old certificates twice |
| Also refuse an old head by default | This is safe. But two key rotations make every app unreadable until it writes, and a sequencer that replays before it writes never does. A read of one old block costs the rest of the chain |
| Validators sign, in the current epoch, that they store a header | This removes the cause. It needs a new signed statement, with limits on anonymous requests for it, a gateway route and a verifier. Not built |

`rejectOldCertificates` gives the safety of the second option. A resumed replay [now checks its start](resumed-replay-ignores-head.md), so a forged chain fails once an honest gateway shows the head.

**Independent review.** Agreed that no change of the client alone is both safe and keeps idle apps readable. That does not show that no fix exists: the third option is one, so the bug stays open. That option also needs a client which knows the current epoch, since a gateway can withhold amendments.

**Test.** "known_issue_a_forged_head_of_an_old_epoch_is_refused" in `clients/typescript/test/following.test.ts`.
