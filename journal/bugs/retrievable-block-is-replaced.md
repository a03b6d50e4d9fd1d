# A takeover replaced an expired block that it could have finished

**Found by** the model of takeovers, and by seeds of [the simulation](../simulation-release-0.3.md#failures).

**Symptom.** A writer stops when its signed header has reached one validator, and an outage outlasts the retention. The next writer does not hear from that validator, or retrieves the block slowly, and replaces the header.
That validator never votes for the replacement (S3), so one liar can block the chain for good.

**Cause.** Fragments that are [kept for an intent](lost-header-outlasts-blob.md) counted as absent after one and a half retentions. [That rule](takeover-renews-last-fragments.md) is needed where fewer than k correct validators may keep the blob.
The writer could not tell those cases from the usual one, in which waiting always succeeds.

**Fix.** The intent says which case it is. For the first two kinds below, a kept fragment is usable at any age.

| The candidate's intent | Why k correct validators keep the blob |
|---|---|
| `Prepared`, with a `fast_quorum` of n, [while at most f validators report no fragment](adopted-intent-outlasts-expiry.md) | Once the correct validators have answered, n - 2f of them have their fragments |
| `ConfirmedUpload`, which is new | The writer sends it after q answers to `Prepare`. A takeover repeats that kind, and never creates it |
| Any other | They may not |

Validators treat the new kind like `Confirmed`, so the voting rules are unchanged. A takeover only drops fewer headers, and never more.

**Cost.** A new kind of intent on the wire and in the data directory. If such a blob loses keepers all the same, its takeover waits until 2f + 1 validators say that they lack it, as it does with an unlimited retention.
That takes more than f faults, or an app that has more bytes in flight than its quota allows in one retention. Before, that wait ended after one and a half retentions.

**Open.** A header can still be replaced, and then need a liar's vote, if its intent is of the third row:

- With a lowered `fast_quorum`, [no rule that keeps S3 avoids that](../fast-quorum-wait.md).
- `post_state` sends `Confirmed` without a `Prepare`, and so does a takeover for a prepared intent. A `Prepare` first would close the first case, at one more round trip whenever a validator is slow.
  The second needs a request that makes validators keep a blob without replacing their intents. Neither was built.

**Tests.** `an_expired_header_is_not_replaced_while_its_voter_is_slow`, and the model's `an_expired_block_is_not_replaced_beside_a_liar`, which is the scenario that was expected to fail.
`known_issue_a_replacement_needs_the_vote_of_a_liar` now runs it with `post_state`. The model's scenarios that need a replacement now lower `fast_quorum` or use `post_state`, since they would otherwise meet none.

**Review.** Those scenarios had become weaker. With a lowered `fast_quorum` the model checks progress only if all validators answer, and with `post_state` it excuses the wait for a lost blob.
So the default settings were no longer checked with an expiry beside a restart, a delegation, late promises or surviving writers, or in random runs. They now run beside the changed scenarios.
The review also found two chains that this fix blocked: one with [an adopted intent](adopted-intent-outlasts-expiry.md), and one with [a takeover's intent](later-intent-releases-kept-fragment.md).
