# The availability audit

## Problem

`audit availability` must count the holders of certified blobs while up to f validators lie. It lists the blobs that f + 1 validators report,
and counts only fragments that it has verified. A review asked whether validators can make it pass wrongly, miss a blob or hang.

## Findings of the [reviews](independent-reviews.md)

- **Review of the auditor, finding 2**. `audit availability` exited with 0 when most validators had lost their disks. A blob is listed once f + 1
  report it, and at n = 3f + 1 that is k, so the unreadable blobs were exactly the unlisted ones. *Fix:* It needs a quorum with a compared inventory;
  otherwise `is_listing_complete` is false and the exit code 3. *Test:* `..._is_incomplete_when_most_validators_have_lost_their_disks`.
- **Review of the auditor, finding 3**. In the same command, a large corrupt fragment renewed its sender's timeout. One liar could take 5 s for each
  blob instead of each 64. *Fix:* Only a wholly valid response renews it. *Test:* `..._gives_a_validator_no_time_for_corrupt_fragments`.
- **Review of the auditor** (open). In the availability check, a liar that answers each batch just within the timeout slows it to 64 blobs in 5 s, and
  forged certificates cost one pairing check each. Both end, and change no count.
- **Review of the auditor** (open). With more than f validators that falsely claim a complete inventory, lost blobs are still unlisted.

## Parameters of the implementation

`--all`, and a sample as large as an inventory of under 512 certificates, cover each certificate that any validator of a quorum has, and every state below each app's head.
`--all` first waits, normally 5 s and at most `--timeout` plus 2 minutes, until a quorum has resolved its earlier votes, so it covers the blobs that were acknowledged before it began.
A smaller sample is drawn from the certificates that more than f validators list, about a second after a write.
Equal bytes that are certified again over 512 certificates later may be checked and counted again.

A validator may take twice as long as a quorum for each 64 blobs, plus a tenth of `--timeout`. Once its further delays add up to `--timeout`, it is asked only
if a blob lacks k other holders, and counts as `unanswered` otherwise. Raise `--timeout` to count such a validator in full.
