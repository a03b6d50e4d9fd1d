# Another program's file in the index counted as lost locks

**Found by** an independent check of ordinary operation, which put stray files into every directory. One such as `.nfs0001` or `1.bak` in `index/tables/` made the next start report a
corrupt index. A tool that runs on more than f validators would halt the network.

**Cause.** The LSM library takes every entry there for a table.

**Fix.** The store moves such entries to `index/foreign-INODE-NAME` before it opens the tree. A table that is really missing is still a loss. The inode is in the name because a rename
onto an earlier directory of the same name fails unless that is empty.

**Cost.** One listing of the directory at each start.

**Test.** `entries_of_other_programs_are_no_loss`.
