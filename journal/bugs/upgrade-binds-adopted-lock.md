# The upgrade from 0.1.0 makes an adopted lock binding

**Found by** an independent test of the operator's tools.

**Symptom.** Under 0.1.0 an unfinished header reaches one validator, and the others restart. After the upgrade, `head` and network-wide audits stay pending, and an app without
the header's bytes gets `PendingUnrecoverable`.

**Cause.** 0.1.0 adopted its peers' locks at every start, and its lock record does not say whether it is a vote. So each becomes a binding `Loss` lock, and all validators refuse the denial.

**Open.** No safe fix is known. A lock without a fragment may still be a vote, if the validator lost its disk under 0.1.0, and weakening a vote's lock can fork a chain.

**Test.** `known_issue_a_header_with_one_vote_is_replaced_after_the_upgrade`, which is expected to fail. It appends version 1 lock records to current stores, and does not run 0.1.0.
