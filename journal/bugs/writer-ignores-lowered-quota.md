# A writer ignored a lowered quota, and its retries filled the shared link

**Found by** an independent test of a gateway whose apps exceed their quota.

**Symptom.** The admin lowered two apps' quotas to 256 KiB/s and published the grants. Each app kept 16 uploads of 256 KiB open at a gateway with an uplink of 50 Mbit/s.
The small uploads of two other apps then took 1.7 s at the median and up to 10.6 s, with no end. With the new grants in the gateway's files, they took 0.03 s.

**Cause.** A writer read the validators' grant only in a takeover, or while its own pacing delayed it, which a quota that is too high never does.
So most uploads were refused, and each retry sent the fragments again, outside the congestion window.

**Fix.** More than f refusals for the app's limits also start that read, at most once in 10 s.

| The other apps' latency, two runs of 60 s each on a busy machine | Before | After |
|---|---|---|
| Median | 1.7 s and 1.7 s | 1.0 s and 0.4 s |
| Maximum in the last 12 s | 6.8 s and 4.5 s | 0.6 s and 0.3 s |

**Remaining.** The uploads that have already started are retried until they end, so the delay first reaches 5 s, and declines over about a minute. Two processes that write for one app each pace themselves to its whole quota, so their retries still use the link.

**Tests.** `a_refused_writer_follows_a_lowered_quota` and `known_issue_retries_of_refused_uploads_do_not_delay_other_apps`.
