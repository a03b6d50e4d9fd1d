# A restart forgave an app's debt

**Found by** the review of completion.

**Symptom.** An app with a quota of 1 KiB/s could post another blob of any size after each restart of a validator.

**Cause.** Debt was in memory only.

**Fix.** Once a second, and at shutdown, a validator logs each debt that has changed by more than a second (`accounts.rs`). The record has
the quota of its time, so a quota that is raised after the restart still shortens the debt. A repayment is logged too: otherwise a clock
that is behind at the next start would revive the debt. This waited for the fixes of three wrong charges, whose only remedy was a restart.

**Cost.** A new record in format version 3, at most one a second for an app in debt. A crash forgives the charges of the last second.

**Tests.** `a_restart_neither_forgives_debt_nor_revives_it` fails without the fix. `a_quota_raised_after_a_restart_repays_the_recorded_debt`
guards the remedy.
