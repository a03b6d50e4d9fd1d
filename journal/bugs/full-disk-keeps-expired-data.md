# A validator that was down with a full disk did not expire its data

An independent test of the store found it. After 15 days of downtime with a retention of 14, the validator kept all its data and refused writes.

**Cause.** Expiry jumped only for a stored certificate, and a full disk stores none.

**Fix.** On a full disk, the [agreed time](../agreed-time.md) is evidence too. The timestamps of verified certificates would not suffice: a comparison fetches the
oldest first, and ends at the first failed append.

**Cost.** A full disk that starts while a quorum's clocks are ahead deletes early without any write.

**Test.** `a_full_disk_expires_its_data_after_downtime`.
