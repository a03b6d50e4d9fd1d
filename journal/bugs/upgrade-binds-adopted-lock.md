# The upgrade from 0.1.0 makes an adopted lock binding

**Found by** an independent test of the operator's tools.

**Symptom.** Under 0.1.0 an unfinished header reaches one validator, and the others restart. After the upgrade, `head` and network-wide audits stay pending, and an app without
the header's bytes gets `PendingUnrecoverable`.

**Cause.** 0.1.0 adopted its peers' locks at every start, and its lock record does not say whether it is a vote. So each becomes a binding `Loss` lock, and all validators refuse the denial.

**Open.** A replacement needs validators to give up these locks, and each of them may be a vote:

| Evidence that a lock is no vote | Why it fails |
|---|---|
| The store has no fragment of the blob | A voter that lost its disk under 0.1.0 recovered the lock without it, and its store does not record that recovery |
| q peers have no binding lock | All of them have one, for the same reason |
| A quorum denies the blob | One state for each sequence would then rest on every fragment that 0.1.0 should have kept. If it lost the blob of a hidden certificate, the chain forks |

**Test.** `known_issue_a_header_with_one_vote_is_replaced_after_the_upgrade`, which is expected to fail. It appends version 1 lock records to current stores, and does not run 0.1.0.
