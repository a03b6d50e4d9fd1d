# A restart under clocks that were ahead deleted promised data

**Found by** a review of the documents, which only warned of it. If the clocks of a quorum were ahead, as with one bad time source, each validator that started deleted whatever had expired by them.

**Cause.** The limit on the pace of deletion started anew at each start, because a downtime looks the same and must free the disk.

**Fix.** A downtime has to free the disk only if the disk needs it. The limit resumes from the store's expiry time, advances at twice the monotonic rate, and ends after one retention.
It ends at once if a disk refuses a write or a repair for lack of space. An idle store checkpoints that time once for each segment age, so a crash loses little of it.

**What remains.** Under wrong clocks, a validator that starts and has a full disk still deletes everything that has expired by them
(`known_issue_full_disks_keep_their_latest_blob_in_restarts_while_the_clocks_are_ahead`).
A store whose index was rebuilt resumes from its latest certificate, which may be from the wrong clocks.

**Cost.** After a downtime, a disk with room keeps expired data for up to that time, and for at most one retention. If it fills meanwhile, it refuses writes until the deletion that follows.

**Tests.** `a_restart_of_all_validators_while_their_clocks_are_ahead_loses_nothing` and `a_disk_with_room_expires_its_data_within_a_retention_after_downtime`.
`a_validator_that_expired_blobs_early_restores_them_after_the_correction` relied on the bug for its early deletion, and now fills the disk for it. Its assertions are unchanged.

## Independent review

The first version also ended the pace once the free space was under a tenth of the data. On four processes with 8% free, a restart under clocks that were a day ahead then deleted all 100 blocks of the last minute,
although no write had been refused. That threshold is removed (`nearly_full_disks_lose_nothing_in_restarts_while_the_clocks_are_ahead`, `a_nearly_full_disk_frees_expired_data_for_repair_after_downtime`).

The argument for the rest was that a full disk cannot tell wrong clocks from a downtime, and otherwise could not vote for a whole retention. **Both premises are refuted,** so a fix exists. It has not been tried.

- Peers that kept running can tell. The (f + 1)th highest of their paced times is at most a correct validator's, so a full disk or a rebuilt index could resume from it. That needs a field in the status.
- If all validators were down, none has anything to repair. After steady writes, the pace alone frees a segment within half a segment's age, and then twice what those writes added.
  Only a disk whose data is all recent must wait longer. Even that one needs only its oldest segments deleted, and not everything.
