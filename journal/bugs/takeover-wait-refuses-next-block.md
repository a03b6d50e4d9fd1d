# The wait for a takeover refuses the next block, which starts the next takeover

**Found by** an independent test of the writer without a log: the simulation's scenarios of backlogs on distant links.

**Symptom.** At a round trip of 1.5 s and a timeout of 10 s, an app with a backlog made no progress after an outage. Block 750 was 5,895 s late.

**Cause.** Once the window was empty, the calls for later sequences saw a gap and started a takeover. The retry of the missing sequence arrived during it, and waited up to two round trips.
Admission then refused it, since less than twice a block's duration was left. The later calls failed with it, their retries saw the gap, and the cycle began again.

**Fix.** Admission never refuses a write for its wait while no other write is running. That limit keeps a queue from growing, and there is none.

**Tests.** `a_distant_app_drains_the_backlog_of_an_outage` and `a_round_trip_of_several_seconds_sustains_one_block_a_second` failed before the fix.
