# A longer retention takes intact validators out of `ready`

Found by the [promise check at nominal load](../promise-check-after-0.3.md), once it no longer excused this. **Open.**

**Symptom.** An amendment raised the retention from 270 to 300 s. Within a second, 41 intact validators left `ready`, and most of them returned after about 85 s. Writes continued.

**Cause.** The longer retention [lowers the horizon](../changing-retention.md#choices), which counts as a loss and starts a full comparison. Its second phase waits for the peers' earlier votes,
which [takes that long](late-ready-at-100-validators.md) beside an app that abandons uploads and a silent validator.

**Not tried.** Such a validator has forgotten no vote of the last retention, so the first phase may be enough for it. That needs an argument for hidden certificates with older timestamps, and would still leave a gap of seconds.

**Test.** `known_issue_an_intact_validator_stays_ready_after_a_longer_retention`.
