# A state that liars certified late outlived the repair of its blob

A review of completion listed it. In the simulation, with a retention of 300 s, rival locks kept a header pending. Two liars and its three holders
certified it 200 s later, and hid the certificate. The holders' disks were replaced in turn. No validator then had the blob, within the certificate's retention.

## Cause

A vote in a state's completion has a fresh timestamp, but the lock keeps the app's. The validators certified the blob at the app's timestamp only,
so repair ended one retention after that. Liars could also publish an early certificate of the header, which ends the lock, and hide a later one.

## Fix

With a retention, a vote for a header at a later timestamp than the app's is also logged as an `Unsigned` vote for its blob at that timestamp. The state's
certificate normally resolves it. Otherwise the blob is completed like any other. The poll for an unsigned vote counts every promise that is later than
the stored certificate, since each holder keeps only its latest vote.

A liar could then leave such a vote on every header whose certificate is 2 s late. So for half of the vote window, a header is completed only at its app's timestamp.

| Option | Why not |
|---|---|
| Take the timestamp from the stored promise while the header is locked | The early certificate ends the lock |
| Log no vote within the vote window | The last 30 s of the hidden certificate's retention would have no repair |

## Cost

Each retry of a header that rival locks block can renew its blob, at its app's expense. With a retention, a completer of an earlier release gets the votes of
upgraded validators for a state only after 15 s.

## Test

`a_header_that_liars_certify_late_keeps_its_blob_for_the_retention_of_that_certificate`.

An independent review agreed that 0.3.0 has this fix and this test, and that only the entry in [completion.md](../completion.md) was outdated. The test checks the holders 350 s after the app's timestamp, with a retention of 300 s, after replacing every signer's disk.
