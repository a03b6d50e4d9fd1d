# `--all --follow` exited if it started in an outage

**Found by** an independent test of the audit commands.

**Cause.** The first listing of the apps was not retried.

**Fix.** With `--follow` it is retried until it succeeds. A signal meanwhile gives exit code 3.

**Test.** `a_follower_starts_in_an_outage_and_exits_with_3_in_the_next`.
