# A copied segment directory was not verified

**Found by** an [independent test of several disks](../disk-review.md). A validator was `ready` on a copy with zeroed sectors, until the scrub reached them.

**Cause.** Only the data directory recorded the identity of a file.

**Fix.** The marker of a segment directory holds a hash of its own inode and birth time, in bytes that earlier releases ignore. If that differs, or the marker is new, the start schedules the verification of the directory's segments.
The checkpoint saves that before the marker is replaced.

A copy of the block device keeps every identity. We had argued that it zeroes only what was unreadable anyway. An independent review refuted that: an interrupted `ddrescue`, or `dd conv=noerror,sync` with large blocks, also zeroes what was readable.
So the data directory and each segment directory now have a file `device`, with a hash of the serial numbers of the physical devices under it, from sysfs. Another hash, or a damaged file, also schedules the verification.
A file system without such a device, such as ZFS, btrfs or NFS, gives no evidence.

**Cost.** After a copy, or the replacement of a RAID member, the validator reads that directory once before it is `ready`. It votes meanwhile.

**Tests.** `a_copied_directory_is_verified_even_across_a_restart`, and `a_directory_whose_device_was_copied_is_verified` in `.ci/privileged`.
