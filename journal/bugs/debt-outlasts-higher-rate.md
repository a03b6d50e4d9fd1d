# Debt outlasted a higher rate

**Found by** independent tests of the operator's tools and of overload.

**Symptom.** An app with a quota of 1 KiB/s posted 8 MiB, and was refused for 2.3 hours although the admin then granted 16 MiB/s. With
`limits.read_bytes_per_second_while_writing = 0`, the start of writes blocked all reads for a minute.

**Cause.** `RateLimiter` keeps debt as time, and `set_rate` left that time as it was. The measured write rate is 0 for the first 500 ms, so one
read at 1 byte a second cost the maximum.

**Fix.** A higher rate shortens the time in proportion. A lower rate does not prolong it: a burst that the old quota allowed would
become hours of debt. Readers get at least 256 KiB/s, because an app that writes less often than every 2 s always measures as 0.

**Tests.** `a_raised_quota_repays_the_debt_of_the_old_one`, `a_setting_of_zero_does_not_block_reads_when_writes_start` and
`a_higher_rate_shortens_debt_and_a_lower_rate_does_not_prolong_it` fail without the fix.
