# Repair after a failed segment directory stopped the validator's votes

**Found by** an independent test of the store.

**How it showed.** Two of four validators lost a segment disk that held more than their data disks had free. Within 2 s repair had filled those, and posts got 503.

**Cause.** Repair appended under the same limit as votes, and paused only once the store refused everything.

**Fix.** Each append has a `SpaceClass`. Repair leaves a twentieth of the data disk, or a quarter while a segment directory has failed, and its refusal does not make the disk count as full.
The margin is at most half of the space that was free since the missing list was last empty, or a nearly full validator would never fetch one missed blob. The pause is a warning.

One margin for both cases was rejected. A quarter would keep a disk of the documented size, 85% full, from being refilled after a wipe. A twentieth is little for the days that a replacement can take.

**Cost.** A validator whose data fills over 95% of its disk is not `ready` after a wipe until it gets more space.

**Tests.** `repair_leaves_space_to_votes_and_resumes_when_there_is_more` and `a_nearly_full_disk_repairs_a_few_blobs`.
