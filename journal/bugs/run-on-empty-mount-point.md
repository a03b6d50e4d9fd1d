# A run on an empty mount point made the real disk an undetected rollback

**Found by** an [independent test of several disks](../disk-review.md). A validator started without its disk, recovered, and voted. Once the disk was mounted again, it started from its old locks without a recovery.
The return to an original directory after a run on a copy did the same.

**Cause.** Only segment directories recorded that another data directory had been in use.

**Fix.** Every other directory must recover before it votes, and `format` already has the time of a directory's last recovery. That time now also goes to `recovery_file`, outside the data directory, before the first vote.
A start on a directory with an earlier time is a lock loss. An ordinary start records nothing, and a missing, damaged or outdated file changes nothing.

| Rejected | Reason |
|---|---|
| Refuse an empty directory without `--recover` | A validator with a new disk must recover by itself |
| Record each start | If all hosts boot without their disks, none can recover or vote. Mounting the disks would then be a lock loss on all, and halt writes |

**Cost.** Two syncs for each recovery. The systemd unit has a second state directory, because it cannot write beside the key.

**What remains.** Nothing is recorded if the file cannot be written, as in a container with a read-only configuration, and nothing is found on another host. A directory whose own last recovery had a clock far ahead hides a later one.
A fix for those is possible, and was not built: a recovering validator would sign a counter, 2f + 1 peers would store it, and each restart would ask its 2f peers for it.

**Independent review: agreed** that the rest is open and has a fix. Any 2f and 2f + 1 of the 3f peers share a correct one, and only the validator can sign its counter.
On one host, a container needs no protocol, only a second volume for `recovery_file`. The review also found that [a full disk under that file blocked a recovery](full-disk-blocks-recovery-file.md).

**Tests.** `a_return_from_an_empty_mount_point_or_a_copy_is_a_loss_if_that_may_have_voted`, `an_outdated_or_damaged_recovery_file_is_no_loss`, and
`known_issue_a_return_from_an_empty_mount_point_is_a_loss_without_a_writable_recovery_file`.
