# Peers with full disks blocked a recovery

**Found by** an independent test of the store. Another program kept the disks of 19 validators full, and the operators moved one validator at a time to a larger disk, as the runbook says.
The tenth stayed `catching_up`, and writes needed 13.

**Cause.** A moved validator recovers, which ends once 2f + 1 peers have stored its [recovery notice](run-on-empty-mount-point.md). Each peer replaced the file `recoveries` for that, which needs a free block.
So each recovery halved every full peer's reserve, and the other program took the freed space. After nine recoveries no reserve was left.

**Fix.** Each start allocates the file, and a notice overwrites it. Each seat has its own sector, so a torn write keeps either the earlier or the new notice of each.
With the fix, all 13 validators recovered.

**Cost.** The file takes 512 bytes for each seat. A copy-on-write file system still needs free space for the write, and so does a validator whose disk was already full at its first start with this release.

**Test.** `recovery_notices_need_no_free_space_and_survive_a_torn_write`.
