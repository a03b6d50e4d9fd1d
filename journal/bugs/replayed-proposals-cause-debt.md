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

**A second fix.** Proposals that reached only the liar have no certificate, and still caused debt. An honest app paced them, so it left as much quota unused
at the other validators. That quota now accumulates for up to 10 minutes, and completions spend it first. The average rate that an app and a liar can reach is
unchanged, but after an idle time they can store those 10 minutes at once. A proposal younger than the burst does not need it.

**A third fix.** The unused quota is not recorded, so a replay just after a restart still caused up to 60 s of debt. An app whose grant is in the log, and that has no debt, now starts with 120 s of it.
A dishonest app with a liar gains that much at each restart. The allowance for all its charges together starts as before.

**Open.** An app that has never reached the validator starts with none (`known_issue_uncertified_proposals_from_before_the_first_connection_cause_debt`). A grant has no date, and an app chooses its timestamps.
So the validator gets the same messages from a new, dishonest app that backdates its proposals. With a credit for every new account, `a_liar_cannot_complete_signed_blobs_past_the_quota` failed.

**Tests.** `certified_proposals_that_a_liar_replays_after_an_outage_cause_no_debt` and `..._during_a_partition_cause_no_debt` fail without the
fix, and `uncertified_proposals_that_a_liar_replays_cause_no_debt` without the second, and `..._after_a_restart_cause_no_debt` without the third. The attacks in the simulation's `quotas.rs` keep their limits.
