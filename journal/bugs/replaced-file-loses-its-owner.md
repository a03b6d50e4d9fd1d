# `network update` could make the network file unreadable for the validator

**Found by** an independent test of deployments. Run as root with the umask 027, the command left a file of mode 640 and group `root`. The validator's next start failed.

**Cause.** An atomic replacement is a new file, with the caller's owner and umask.

**Fix.** The one function that replaces files copies the owner, the group, the mode and the ACL before the rename. A command's output already followed symbolic links.
A user other than root cannot give a file away. The replacement then fails and changes nothing, unless the file is readable by everyone, or only a group without read access is lost.

**Cost.** A second sync for each replaced file. A further hard link still keeps the previous content, as any atomic replacement implies.

**Test.** `a_replaced_file_keeps_its_owner_group_mode_and_acl`.
