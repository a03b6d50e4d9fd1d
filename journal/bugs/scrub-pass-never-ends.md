# A scrub pass never ended under load

**Found by** an independent test of the store. At the nominal 4.9 MB/s, it flipped one bit of an old fragment on three of four validators, 30 s apart.
None noticed, all were `ready`, and the blob was lost.

**Cause.** A pass ended only when it caught up with the writer, and its rate was at most 4 MiB/s. So no record was ever checked twice. An idle store
also wrote no checkpoint for the scrub's position, so each crash set it back.

**Fix.** The end of a pass is fixed when it begins, and is in the checkpoint. Each segment size of checked bytes causes a checkpoint.
The default limit is 32 MiB/s, and the rate is the log's length divided by a day, between a sixteenth of the limit and the limit.

Raising only the limit was rejected by calculation: the old rule, the limit less the writes, would read 27 MiB/s on a short log at nominal load.
That rule is gone, and so is the pause of four times the pass.

**Cost,** by calculation. A short log under nominal load is read at 2 MiB/s instead of 256 KiB/s. A log of 14 days is read at 32 MiB/s instead of
4 MiB/s, and its pass takes 49 hours. The effect on write latency was not measured.

**Tests.** `a_scrub_pass_ends_although_the_log_grows_faster_and_the_store_restarts`, `the_scrub_of_an_idle_store_advances_across_crashes`,
`a_default_pass_over_14_days_of_nominal_load_takes_49_hours`.
