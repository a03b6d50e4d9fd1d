# A wiped validator waited for uploads that it cannot have signed

**Found by** the scenario `abandoned-uploads` with 100 validators and 30 abandoning apps: 160 s after the wipe, 45 of 67 peers had resolved their votes. The last completion had ended after 104 s.

**Cause.** Peers can add their votes to a lost one for 40 s, so the validator waited for all their votes of those 40 s. Beside a liar's claim, each takes up to 110 s to become undecided:
the vote window, its rank's turn, and 60 s.

**Fix.** All votes of a certificate share one timestamp, and nobody accepts it more than `clock_allowance` early. So a holder records when the window of each blob upload opened, by its own clock,
and `GetUnresolvedWindow` reports the earliest among its unresolved votes. No two clocks are compared, and the assumption on them is that of the full pass.
The last round after a restart uses it too.

All other votes count as 40 s older than they are, as before: headers, completions, proofs, and votes from before the holder's start. An earlier release gets the earlier requests.

| Rejected by reasoning | Why |
|---|---|
| Wait for the votes cast before the start | An app can show the lost vote's proposal to the others afterwards |
| Go by the timestamp in the log | It has only the latest of a blob, and a later proposal would hide an earlier one |
| Date headers too | A vote for a descendant at an earlier timestamp rests on it |
| Count the 60 s from the vote | Holders would be given up after a shorter outage |

**Cost.** One request type, and a map entry for each unresolved blob. An app that backdates its uploads still causes the earlier wait.

After damage, a validator waits for the votes from before the start of its comparison, and not for those from during its first round.
In `an_upload_during_the_comparison_after_damage_does_not_delay_ready`, those delay `ready` until 72 s after the upload.

**Tests.** `uploads_that_are_signed_after_a_wipe_do_not_delay_ready`, `a_later_timestamp_does_not_hide_a_late_signer_from_a_wiped_validator`.
