# After a longer retention, intact validators tried to repair deleted blobs

**Found by** an independent test of the runbooks, on real processes.

**Symptom.** The retention is shortened, two disks are replaced, and the retention is lengthened again. Each intact validator then failed about a hundred repairs, which is the sign of a real loss in the runbooks.

**Cause.** Only the recovered validators had kept those blobs. The others polled for a blob's holders only after its repair had failed, so the whole first window of requests failed, and more while the poll ran.

**Fix.** After a decrease of its horizon, a validator polls first for each missing blob that is past its promise. An ordinary rebuild still repairs first, since the check reads the blob's certificates from the disk.
The first version stopped polling at `ready`. The test later failed with that, since the certificates can also arrive afterwards.

**What remains.** The validators still make a full comparison after a longer retention, and are not `ready` for the few seconds that it takes.

**Test.** `many_blobs_that_one_validator_kept_past_their_promises_delay_ready_only_briefly` expects no failed repair.
