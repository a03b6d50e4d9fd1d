# Replayed proposals put an honest app in debt

**Found by** an independent stress test.

**Symptom.** A validator was down for 60 s while an app posted at 90% of its quota. After its restart a Byzantine peer sent it `Complete` for each
of those certified proposals, and withheld its own votes. The app's next write succeeded after 45 s.

**Cause.** A validator that missed a write cannot tell its replay from a completion, and charged a minute of writes at one instant.

**Fix.** Before a completion causes debt, the voter asks all validators for the app's own certificate (`completion/replays.rs`). One valid
certificate ends the completion, and repair brings the fragment. Without a quorum's answers the completion is refused.

| Rejected option | Why |
|---|---|
| Refuse completions until the history is compared | A validator that was cut off, and not restarted, has the same bug |
| Charge a completion as of the app's timestamp | A dishonest app chooses that timestamp |
| Count validators that report a certificate | Among q answers only f correct peers may have it |
| Poll just before the charge | It was tried. The wait let more completions pass the check of deep debt, and 5 of 8 seeds of the quota attack exceeded its limit |

**Cost.** One poll for each completion that the quota cannot pay, charged to the completer like other polls.

**Not covered.** Signed proposals that never got a certificate at their timestamp are still charged when a peer completes them.

**Tests.** `certified_proposals_that_a_liar_replays_after_an_outage_cause_no_debt` and `..._during_a_partition_cause_no_debt` fail without the
fix. The attacks in the simulation's `quotas.rs` keep their limits.
