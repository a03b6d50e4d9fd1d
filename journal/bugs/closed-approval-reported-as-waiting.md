# A stuck amendment was reported as needing no operator

**Found by** an independent test of amendments. One of three approvers recovered between two approvals, while the fourth validator was down. Every `network approve` then said that the commits "need no operator", for ever.

**Cause.** A recovery or a withdrawal closes the attempt and keeps the approval. Repeating the command found the stored approval before it compared the attempt, and the command inferred progress from f + 1 locks.

**Fix.** A repeated approval of a closed attempt is refused as closed, which the runbook answers with `--retry`. The other operators' commands count the validators that can still commit the attempt, and name those that have closed it.

**Cost.** None.

**Tests.** `a_repeated_approval_is_refused_once_its_attempt_is_closed`, `an_attempt_that_too_few_validators_can_commit_is_reported_as_closed`.
