# A restart under clocks that were ahead deleted promised data

**Found by** a review of the documents, which only warned of it. If the clocks of a quorum were ahead, as with one bad time source, each validator that started deleted whatever had expired by them.

**Cause.** The limit on the pace of deletion started anew at each start, because a downtime looks the same and must free the disk.

**Fix.** A downtime has to free the disk only if the disk needs it. The limit resumes from the store's expiry time, advances at twice the monotonic rate, and ends after one retention.
It ends at once if a disk is full, or the free space is under a tenth of the stored data. An idle store checkpoints that time once for each segment age, so a crash loses little of it.

**What remains.** Under wrong clocks, a validator that starts with nearly full disks still deletes early. It cannot tell that from a downtime, and otherwise could not vote for a whole retention.
A store whose index was rebuilt resumes from its latest certificate, which may be from the wrong clocks.

**Cost.** After a downtime, a disk with room keeps expired data for up to that time, and for at most one retention.

**Tests.** `a_restart_of_all_validators_while_their_clocks_are_ahead_loses_nothing` and `a_disk_with_room_expires_its_data_within_a_retention_after_downtime`.
`a_validator_that_expired_blobs_early_restores_them_after_the_correction` relied on the bug for its early deletion, and now fills the disk for it. Its assertions are unchanged.
