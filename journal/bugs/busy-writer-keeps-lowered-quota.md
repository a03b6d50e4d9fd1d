# A busy writer kept a lowered quota

Found by an independent test of the gateway.

**Symptom.** An app's quota was lowered to 64 KiB/s, and restored to 16 MiB/s. From 45 to 85 s later, its gateway certified 10 of 40 blocks.

**Cause.** The writer read the grant only with a view of its chain, which it takes after 30 s without a certificate. A backlog prevents that.

**Fix.** A call that finds the quota exhausted starts a background read of the grant, at most every 10 s. The writer keeps the highest serial number, so a slow read cannot bring back an older grant.

**Cost.** One small request to each validator every 10 s, for an app at its quota.

**Test.** `a_busy_writer_follows_a_raised_quota`.
