# Invalid uploads beside one faulty validator prevented `ready`

An independent test of the protocol found it with seven validators. An app uploaded an invalid encoding to validators 0, 1 and 6, and validator 2 got an empty disk.
After 240 s it was not `ready`, and `audit availability --all` exited with 3. No data was lost.

`43a83c5` does not have it. It came with the rule that a vote is not given up while its blob may be certified, which stays because the old rule lost data.

## Cause

A voter accepted a proof about an unknown blob only if `k` validators claimed the blob to it. The proposer cannot pass that evidence on, so a faulty holder could split the voters.

- With at most `f` refusals and the faulty validators' votes missing, the proof had no quorum, and the vote never became undecided.
- With more refusals, each proof still ran for 30 s, one at a time, and its result was forgotten after 600 s. So 60 uploads were never all undecided together.

## Fix

- The app's signature suffices, as it does for a valid blob. The voter fetches it from the proposer. Both cases then end with a certified proof.
- Past 60 s of debt it does not suffice, and a validator that has accepted the proof counts like a holder. Among `n - f` correct validators, either more than `f` refuse, or `k` have accepted and the rest follow.
- A round ends, and a proof leaves the queue, at the first `f + 1` refusals. That result lasts as long as the vote is retried, and the retries yield to new proofs.
- A voter's poll does not wait for a validator that let one time out in the last 10 s. Without this, 120 uploads of an app in debt still delayed `ready` by over 240 s.
  One voter's quick refusal then ended a round just before another's poll did, which restarted the 60 s. So such refusals do not shorten a round.
- A proof costs its app one request too, and is charged where the app has never connected.

| Rejected option | Why |
|---|---|
| Give up at `f` refusals, if they and the votes make a quorum | Several liars that withhold their votes need only one refusal. And `f` liars could refuse while a correct voter is still downloading |
| Give up every proof after a timeout | With slow links alone, disks could be replaced before the proof of a hidden certificate's blob exists |

## Cost

One more round trip for a voter without a fragment. Proofs still run one at a time, so a recovery waits for their transfers, as it does for those of valid uploads.
For an app in debt, a liar that answers each poll just in time can still add 3 s for each upload, valid or not. That is by reading.

## Tests

`repair_tests/invalid_uploads.rs`. All of its tests fail without the fix.
