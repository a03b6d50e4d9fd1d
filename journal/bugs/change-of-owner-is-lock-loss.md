# Without `fallocate`, a change of owner counted as a restore

**Found by** a review of [restore detection](../restore-detection.md). On a file system such as ZFS, `chgrp -R` on more than f stopped validators halted all writes.

**Cause.** After a crash, `chgrp -R data` and `cp -a backup/. data` both leave the anchor with its inode and birth time and a new change time. The start had to assume the restore.

**Rejected.** An overwrite can restore every file's content and modification time, and a later `chgrp` erases its change times. So nothing that is written once per start or per
segment can tell the two apart. A symbolic link was built, and hid a rollback. By reasoning, so does a FIFO, which some tools omit. A flag for a clean shutdown leaves the crash.

**Fix.** An overwrite cannot take back a rename. Where the anchor has no reservation, each commit renames an empty file to the log's record count and syncs the directory, before any
vote leaves. The name also holds a hash of the file's inode and birth time. A new change time is no loss only if a marker exists, none is a copy, and the log reaches its count. The whole log is
then verified before `ready`, and votes do not wait. A log below the count is always a loss, so on such a file system a zeroed tail is now detected too, and by reading `rsync --inplace` after a crash.

**Cost.** Only on such file systems: a rename and a second sync for each commit, and a copy of a running directory may report that the marker vanished. It was not measured, and not run on ZFS: the
tests hide the reservation of a real directory.

**Tests.** `a_change_of_owner_is_no_loss_without_a_reservation`, `a_change_of_owner_hides_no_overwrite_with_any_commit_marker_in_the_backup`.

An independent test of this fix found that `--init` wrote no marker, so a `chown` before the first start still counted as a loss. It now writes one:
`a_change_of_owner_before_the_first_start_is_no_loss_without_a_reservation`.

**What has no fix.** A directory that an earlier release left without a reservation has no evidence but the change time:
`known_issue_a_change_of_owner_is_no_loss_before_the_first_start_after_an_upgrade`. Nor has one without both `fallocate` and birth times, where a copy can get the original's inode number.
