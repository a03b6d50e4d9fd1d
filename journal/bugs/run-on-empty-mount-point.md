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

## Another host, or no writable file

That file shows nothing on another host, or with a read-only configuration. So the peers now keep the same evidence. At the end of its full pass, a validator signs a
*recovery notice* with its identity key, stores it, and votes only after 2f + 1 peers have synced it. The first page of each catch-up answer lists the latest notice of each validator.
A validator that sees a notice of its own above the one in its directory has lost its locks.

- Any q - 1 and 2f + 1 of the n - 1 peers [share a correct one](restart-misses-recovery-notice.md), so each restart sees the latest notice before it votes.
- A peer that has lost its disk answers nobody until its own full pass has restored the notices. That [needs q - 1 holders](replaced-disks-erase-recovery-notice.md).
- Only the validator can sign, so a liar causes no lock loss. Notices of earlier keys are dropped, since those keys may leak.
- The number is at least the clock in milliseconds. With a plain counter, a liar could keep the notice of an interrupted recovery, and later show it to a directory whose counter is lower.
- A forced recovery has no quorum. It signs a notice for its own directory only, so that its next start is no lock loss.

**Cost.** One more round trip for each recovery, and a sync on each peer. A recovery now needs 2f + 1 peers that can [overwrite a small file](full-disks-refuse-recovery-notices.md).

**What remains.** Only `recovery_file` records a forced recovery. The compose example now has a volume for it.
A key rotation ends the notices, but it also erases the previous key, without which a directory from before the rotation is a lock loss. An operator who restores that key too must pass `--recover`.
An independent review also found that [a full disk under that file blocked a recovery](full-disk-blocks-recovery-file.md).

**Tests.** `a_return_from_an_empty_mount_point_or_a_copy_is_a_loss_if_that_may_have_voted` and `an_outdated_or_damaged_recovery_file_is_no_loss` cover the file.
`a_return_from_an_empty_mount_point_is_a_lock_loss_although_all_peers_have_replaced_their_disks`, `a_return_from_a_directory_that_never_voted_is_no_lock_loss` and `a_forged_recovery_notice_is_no_lock_loss` cover the notices.
