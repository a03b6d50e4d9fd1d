# Telling a restore from a change of metadata

## Problem

Release 0.1.0 compared the anchor's inode, birth time and change time. `chgrp -R`, which Kubernetes runs at every
pod start, moves the change time, and so do `chmod` and a relabel. Each read as a restored backup, and on more than
`f` validators that halts the network. A process that lost `statx` read every birth time as 0, with the same result.

The change time had three jobs, which any replacement has to take over:

1. `cp -a backup/. data` of a running validator's backup overwrites the anchor, and keeps its inode and birth time.
2. Without birth times, a recreated anchor can get its old inode number on ext4.
3. `cp -al` changes the link count, and so the change time. Such a backup has the original anchor and lacks later segments.

## Options

| Option | Result |
|---|---|
| Drop the change time | Loses all three |
| Compare the modification time | `cp -a`, `tar` and `rsync -a` restore it |
| Accept a new change time if the owner, mode or labels differ | `chgrp` to the same group moves it too |
| The inode generation (`FS_IOC_GETVERSION`) | Covers only 2, and needs `unsafe` |
| Replace the anchor every second | Four syncs a second, and still a window |
| Blocks reserved past the end of the empty anchor | Covers 1 and 2: no tool copies them, and `O_TRUNC` frees them |

The first five were rejected by reasoning, not built.

## Choice

The anchor gets 64 KiB by `fallocate(KEEP_SIZE)`. One block would not do, because ext4 counts a block of extended
attributes in `st_blocks`. With a new change time, the anchor is the same file only if it still has its reservation. If it
never had one (ZFS, or a mark of 0.1.0), it counts as a restore, as in 0.1.0.

The first version let equal birth times decide in that case. `a_backup_from_before_a_crash_is_a_loss` had left the case
out, and fails on it: `cp -a backup/. data` passed as a `chgrp`, so a validator could vote without locks that 0.1.0 knew
it had lost. A false alarm costs a catch-up, and only where 0.1.0 raised it too.

A symbolic link beside the anchor was built for that case, since no tool can overwrite one in place, and rejected: it hides a rollback. A backup that follows
links (`cp -rL`) has a regular file under the link's name, and `cp -r backup/. data` writes through the link and leaves it unchanged.
`a_backup_from_before_a_crash_is_a_loss` has that restore, and failed with the link. A [commit marker](bugs/change-of-owner-is-lock-loss.md) now decides that case.

For 3, a replaced anchor is given a length of 1 before it is unlinked, which its hard links see. The anchor is now also
replaced at a clean shutdown and with each new segment, which detects `rsync --inplace` of a running validator's
backup unless the validator crashed within the same segment. The release never detected that case.

A segment's salt hashes its birth time. The start that loses `statx` cannot check it, and relies on the anchor alone.

The mark's payload gained one trailing byte. A payload without it decodes as "no reservation", so the first start after
an upgrade cannot tell case 1 from `chgrp`, and assumes case 1.

`tests/store/restores.rs` passes with `TMPDIR` on ext4, XFS, btrfs and tmpfs. The reservation survives a remount of the first three.

## Every event, and whether it is a lock loss

| Event | Lock loss (S10) | Effect |
|---|---|---|
| Torn last group after a power loss | no | Its intact records are kept |
| A group that did not fit on the disk, repeated in the next segment | no | |
| Damaged fragment, or any damaged record before the checkpoint | no | Repaired |
| Segment deleted or truncated while running | no | Repaired |
| Segment found deleted or truncated at start | yes | Repaired |
| Damaged lock, state certificate, grant or equivocation proof after the checkpoint | yes | |
| Index missing or corrupt at start | yes | Rebuilt from the segments, which reads all of them |
| Index found corrupt while running | yes | Writes stop; a restart rebuilds it |
| No intact `format`, or no anchor | yes | |
| Power loss while a disk too full for a rename replaces a segment with its `expired-` file | no | See [the bug](bugs/crash-while-replacing-expired-segment.md) |
| Directory restored by `cp`, `tar` or `rsync`, or moved to another file system | yes | |
| A change of owner, mode or label, or the loss of `statx` | no | For the exceptions see [the bug](bugs/change-of-owner-is-lock-loss.md) |
| Directory moved within its file system | no | |
| Another network's or validator's files, or another format version | | The start fails |

A lock loss stays in `format` until the validator has completed a full catch-up pass. The checkpoint records
that loss, or any damage, until the validator is `ready` again.
