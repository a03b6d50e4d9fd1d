# Outages and slow syncs that had ended were reported as an overload

**Found by** an independent test of the writer's pacing, which compared it with release 0.3.0.

**Symptom.** Calls got `Overloaded` during the second of two close outages, and after syncs of 4 s had become fast again.

**Cause.** The write that spanned the first outage started a probe, which held the backlog through the gap. A call that then missed its start counted only the second outage.
And the latency estimate fell by an eighth for each sample, while the calls that it refused gave none.

**Fix.** A latency above eight times the previous one starts no probe, as it already entered no estimate, and counts toward the half timeout after which a call reports `Timeout`.
An upload that takes under an eighth of the estimate restarts it.

| 10 apps, 4 validators, one run each on a busy machine | Certified before | After |
|---|---|---|
| Two validators paused twice for 12 s, 0.1 s apart | 327 of 400 | 400 |
| Syncs of 4 s for 17 s | 328 of 450 | 419. The others were not sent, and got `Timeout` |

Without the restart of the estimate, the second case still had 99 refusals. The other changes were not measured one by one.

**Cost.** Separate clients that fill a link within one upload start to probe one upload later.

**Tests.** `calls_that_wait_through_two_outages_do_not_report_an_overload` and `one_fast_upload_replaces_the_estimate_of_slow_ones`.
