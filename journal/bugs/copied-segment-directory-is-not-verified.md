# A copied segment directory was not verified

**Found by** an [independent test of several disks](../disk-review.md). A validator was `ready` on a copy with zeroed sectors, until the scrub reached them.

**Cause.** Only the data directory recorded the identity of a file.

**Fix.** The marker of a segment directory holds a hash of its own inode and birth time, in bytes that earlier releases ignore. If that differs, or the marker is new, the start schedules the verification of the directory's segments.
The checkpoint saves that before the marker is replaced.

A copy of the block device, as by `ddrescue`, keeps every identity. Its zeroed sectors are those that the original could not read, so it has no more latent damage than the original had, and the scrub finds it as before.

**Independent review: refuted.** That premise holds only for a finished copy by sectors. An interrupted `ddrescue`, or `dd conv=noerror,sync` with large blocks, also zeroes what was readable.
The marker could record the serial number of the device, which was not built. A start with `--recover` verifies every segment.

**Cost.** After a copy, the validator reads that directory once before it is `ready`. It votes meanwhile.

**Test.** `a_copied_directory_is_verified_even_across_a_restart`.
