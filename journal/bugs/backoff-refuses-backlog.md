# The backoff refused the backlog of a pause, and outlasted an overload

**Found by** an independent test at the limits. After a quorum had paused for 4 s, about 5% of a run's writes failed as congested, with most of their timeout left. After an overload, writes failed for several timeouts.

**Cause.** One slow ping started a random backoff, which refused every call that had waited for a quarter of its timeout. Only one ping in each timeout could end it.

**Fix.** [A pause that follows the measured queue](../queue-reports.md) replaces the backoff. A call is refused only if that pause passes its start deadline, and only on a recent measurement.

**Cost.** Two bytes in each response. Separate clients behind a buffer that is longer than their timeout start more slowly.

**Tests.** `the_backlog_of_a_short_outage_is_certified_within_the_timeout`, `separate_clients_resume_within_two_timeouts_after_an_overload` and `no_write_fails_after_an_overload`.
