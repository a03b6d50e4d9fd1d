# Transient read errors settled the votes of an acknowledged blob

**Found by** an independent test of storage faults, on four validator processes. After a crash, segment reads failed on all of them for longer than the vote window. The fragments returned, but no validator
completed the blob, and after disk replacements it read as not found.

**Cause.** A validator does not claim a fragment that counts as damaged. So each found too few holders and settled its vote. The recheck reinstates fragments, and not votes.

**Fix.** A validator whose own fragment is lost also asks who has a vote for the blob. If those and the holders may be `k`, it keeps its vote, does not deny the blob, and polls again every 30 s.
It delays neither its own `ready` nor a peer's for that, since the damage may be permanent.

**Cost.** Such a vote is settled only after seven days without a restart, and is examined again at each start.

**Test.** `votes_outlast_read_errors_on_all_their_fragments`.
