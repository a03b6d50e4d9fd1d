# Review of the auditor

A model that wrote none of it read `certda-client/src/audit` and `certda/src/commands/audit` against S1, S7,
P1 to P3 and docs/tutorial-auditor.md, with three questions: can validators make an audit pass wrongly, make
it miss a state, or make it hang? Finding 4 came from a measurement, the others from reading.

## Fixed

| # | Fault | Fix | Test |
|---|---|---|---|
| 1 | A state below the head read as `NotFound` when the first q answers had no expired certificate at or after it. The head proves that the state exists (S3), so this answer was always wrong | The reader hears all validators, and answers `Expired` or `Unavailable` | `sequence_below_the_head_is_never_not_found`, `state_is_expired_if_only_the_slowest_validator_can_show_it` |
| 2 | `audit availability` exited with 0 when most validators had lost their disks. A blob is listed once f + 1 report it, and at n = 3f + 1 that is k, so the unreadable blobs were exactly the unlisted ones | It needs a quorum with a compared inventory; otherwise `is_listing_complete` is false and the exit code 3 | `..._is_incomplete_when_most_validators_have_lost_their_disks` |
| 3 | In the same command, a large corrupt fragment renewed its sender's timeout. One liar could take 5 s for each blob instead of each 64 | Only a wholly valid response renews it | `..._gives_a_validator_no_time_for_corrupt_fragments` |
| 4 | A range of certificates takes one disk read each, which outlasted the hedge delay. The request then went to 16 and to all validators. With busy disks a replay failed with 97 validators silent and 3 overloaded | The delay grows by 1 ms a certificate, and silence adds two validators at a time | `slow_range_of_certificates_is_requested_from_few_validators` |
| 5 | With `--all --to N`, an app that was shorter than N when listed was replayed to its later head, past N. With `--from` above an app's head, the app was skipped with its equivocation | The replay itself cuts the range (`stop_at_head`) | `replay_that_stops_at_the_head_...`, `replay_saves_proofs_of_a_dishonest_app_and_goes_on` |
| 6 | `verify-export` counted entries of `invalid_sequences` outside the exported range as proven findings, so an edited manifest could accuse an app | It rejects the manifest | `export_resumes_after_a_kill_and_reveals_tampering_offline` |
| 7 | A forged range of certificates was bisected, up to one pairing each, though one forgery discards it | One check for the range | `replay_returns_every_block_in_order_beside_any_fault` covers the result, not the cost |
| 8 | A broken link ended the replay without the valid blocks of the same range | They are delivered first | `replay_stops_at_a_header_that_does_not_link` |

For finding 1, two existing tests expected `NotFound` below the head. They now require `Unavailable`, with the
same set-up. The price: if every validator that saw a range expire has been replaced, a read of that range
takes the whole timeout, and stays `Unavailable`. S7 allows nothing else, since no timestamp is left.

## Required by S7

`get_blob` by id of an expired blob took the whole 30 s while 33 validators caught up. Validators drop a
segment at different times, so some of the other 67 can still hold a fragment: fewer than k, but enough to
prevent q denials. Fewer denials prove nothing, because a certified blob may have only k honest holders, and
an id has no timestamp. Giving up early would fail reads that repair is about to complete. The behavior
stays, and docs/sdk.md points to the calls that have a certificate.

## Checked, and sound

- Every block passes `reconstruct_blob` (S1), in a batch or in the single read that replaces a failed one.
  `verify-export` encodes each block again.
- Certificates are accepted only for consecutive sequences from the requested one, and every link is checked.
  A short answer costs its sender its rank. The end of a replay rests on q current answers.
- Invented apps, keys and counts cannot prolong a listing.

## Open

- Timestamps of consecutive states can be out of order by the vote window, so a replay's expired range can contain a state with up to
  35 s of retention left. A read of that state no longer reports `Expired`: within that margin it also needs q answers that
  lack the state. The margin alone was no fix, since under a short retention a validator's latest expired state never gets that old.
- In the availability check, a liar that answers each batch just within the timeout slows it to 64 blobs in
  5 s, and forged certificates cost one pairing check each. Both end, and change no count.
- With more than f validators that falsely claim a complete inventory, lost blobs are still unlisted.
