# A liar could certify a blob at a timestamp that its app never signed

An adversarial review of completion found it by reading. In the simulation, a liar sent `Complete` for an uncertified blob with `Authorization::Unsigned`
and a timestamp 10 s before the app's, and a correct validator voted.

## Cause

`Unsigned` exists for votes that have no signature: the promises of format version 1, and the blobs of proofs. Its evidence was any promise on the blob,
which a signed upload has too.

## Fix

The evidence is an unresolved `Unsigned` vote that is at least as late: the voter's own, or those of `k` validators (`GetUnsignedVote`).
Removing `Unsigned` was rejected, since a certificate that was hidden before the upgrade would not be completed.
Requiring the exact timestamp was too: each holder keeps only its latest vote, so `k` holders need not have a common one.

## Cost

A validator of an earlier release does not answer that request. During a rolling upgrade such a vote may stay undecided until `k` of its holders are upgraded.

## Test

`a_signed_blob_gets_no_vote_at_a_timestamp_without_a_signature`.
