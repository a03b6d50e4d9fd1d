# After the upgrade of directories with a future horizon, lost blobs blocked `ready`

**Found by** an independent test of the clock fixes. It upgraded four validators whose [horizon was in the future](horizon-stays-in-future.md). Three stayed at `restoring fragments: 0 of 12`
for the 90 s that it waited. By reading, that lasts until the blobs expire or their apps post them again.

**Cause.** The old release deleted each segment when it closed, at another time on each validator, which leaves blobs with fewer than `k` holders. The scrub returns a certificate to the
inventory if this validator has its fragment. The peers import it, and cannot repair it.

**Fix.** The scrub only collects such certificates. The validator polls its peers, and returns one to the inventory if `k` validators claim its blob. Each later pass polls again, since a holder may
have been down. Never returning them would leave the blobs that do have `k` holders unrepaired.

**Cost.** With a holder down during the poll, that blob's repair waits for the next scrub pass of any holder. A blob that the old release has lost still reads
as not found by its id, as it did there, and as unavailable by its certificate: `a_blob_that_an_earlier_release_deleted_early_is_not_found_by_its_id`.
That loss took the wrong clocks of a quorum, which is beyond the fault model.

**Tests.** `a_certificate_below_a_future_horizon_with_one_holder_does_not_block_ready`, `a_certificate_below_a_future_horizon_with_k_holders_is_repaired`.
