# After the upgrade of directories with a future horizon, lost blobs block `ready` (open)

**Found by** an independent test of the clock fixes. It upgraded four validators whose [horizon was in the future](horizon-stays-in-future.md). Three stayed at `restoring fragments: 0 of 12`
for the 90 s that it waited. By reading, that lasts until the blobs expire or their apps post them again.

**Cause.** The old release deleted each segment when it closed, at another time on each validator, which leaves blobs with fewer than `k` holders. The scrub returns a certificate to the
inventory if this validator has its fragment. The peers import it, and cannot repair it.

**Why it is open.** No fix was attempted. It needs a poll of the peers before a certificate returns. Without the return, the blobs that do have `k` holders would never be repaired, which is worse.

**Test.** `known_issue_a_certificate_below_a_future_horizon_with_one_holder_does_not_block_ready`.
