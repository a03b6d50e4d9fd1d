# After a downtime, the usage counted expired blobs

**Found by** an independent test of the store, on 0.3.0. All validators were down for longer than the retention, and `app list` then counted 20 blobs where the audit found none.

**Cause.** The counters expire with the store's horizon, which after a start waits for a newer certificate.

**Fix.** An answer omits the time slots before the validator's cutoff, which follows the agreed time. Nothing is deleted by that time, so a corrected clock brings the figures back.

**Cost.** Two lookups for each app and each slot between the horizon and the cutoff.

**Test.** `a_blob_that_expired_during_a_downtime_is_not_counted`.
