# After an upgrade, a head could be older than an acknowledged state

**Found by** the [second review](../replacement-review.md) of the replacement rules, by reading.

**Symptom.** An app signs three siblings, and one has a hidden certificate. A signer of it loses its disk under release 0.1.0, and adopts the other two. After the upgrade,
its answer counted as one that lacks the certified header, so a reader could return the previous head (S17).

**Cause.** Format version 1 discarded every lock after the second. Version 2 treats a sequence as saturated only with three.

**Fix.** Two `Loss` locks on siblings without denials mean that a third may have been discarded, for readers and for the detection of lost votes. This needs no new format,
so it also covers directories that are already upgraded, and validators that have since recovered from them. Voting is unchanged: the two locks forbid every sibling.

**Cost.** Such a pair can also come from a recovery in this release. The head of an app that has equivocated then reads as pending in some cases where it did not. Readers need this release too.

**Tests.** `two_locks_of_format_version_1_may_hide_a_third`, and `saturated_answer_lacks_no_header` with the real reader, which returned the old head before the fix.
The case was not run on processes of release 0.1.0.
