# A restart under clocks that were ahead deleted promised data

**Found by** a review of the documents, which only warned of it. If the clocks of a quorum were ahead, as with one bad time source, each validator that started deleted whatever had expired by them.

**Cause.** The limit on the pace of deletion started anew at each start, because a downtime looks the same and must free the disk.

**Fix.** A downtime has to free the disk only if the disk needs it. The limit resumes from the store's expiry time, advances at twice the monotonic rate, and ends after one retention.
An idle store checkpoints that time once for each segment age, so a crash loses little of it.

Each status has that paced time. A validator that refuses a write or a repair for lack of space skips to the (f + 1)th highest of its peers', which is at most a correct validator's.
A rebuilt index has lost its time. It resumes from its oldest certificate, since its latest may be from the wrong clocks, and follows its peers in the same way.

Following the peers at every start was rejected. A validator on a new disk has only the clocks for its time, so f + 1 of those would make the others delete early without need.

**Cost.** After a downtime, a disk with room keeps expired data for up to that time, and for at most one retention. If it fills meanwhile, it refuses writes until the deletion that follows.
If fewer than f + 1 peers kept running, a full disk waits for the pace, which is at most about half a retention, and half of what it would have waited without the downtime.
On four processes with a retention of 60 s and disks that had filled in 6 s, writes resumed 39 s after a downtime of all four, and 2 s before this fix. After a downtime of one, it took 4 s (one run each).
That cannot be avoided: after a restart of all validators, a downtime and a step of all clocks look the same.

**Tests.** `a_restart_of_all_validators_while_their_clocks_are_ahead_loses_nothing` and `a_disk_with_room_expires_its_data_within_a_retention_after_downtime`.
`a_validator_that_expired_blobs_early_restores_them_after_the_correction` relied on the bug for its early deletion, and now advances the stopped store's time for it. Its assertions are unchanged.
Full disks and rebuilds have `full_disks_keep_their_latest_blob_in_restarts_while_the_clocks_are_ahead`, `a_rebuilt_index_keeps_its_blobs_while_the_clocks_are_ahead`
and `full_disks_expire_their_data_after_a_downtime_of_all_validators`.

## Independent review

The first version also ended the pace once the free space was under a tenth of the data. On four processes with 8% free, a restart under clocks that were a day ahead then deleted all 100 blocks of the last minute,
although no write had been refused. That threshold is removed (`nearly_full_disks_lose_nothing_in_restarts_while_the_clocks_are_ahead`, `a_nearly_full_disk_frees_expired_data_for_repair_after_downtime`).

The second version still ended the pace on a full disk. The argument was that such a disk cannot tell wrong clocks from a downtime, and otherwise could not vote for a whole retention. **Both premises are refuted,** which led to the present fix.

- Peers that kept running can tell. The (f + 1)th highest of their paced times is at most a correct validator's, so a full disk or a rebuilt index could resume from it.
- If all validators were down, none has anything to repair. After steady writes, the pace alone frees a segment within half a segment's age, and then twice what those writes added.
  Only a disk whose data is all recent must wait longer. Even that one needs only its oldest segments deleted, and not everything.
