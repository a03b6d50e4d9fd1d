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
