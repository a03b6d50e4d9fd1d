# A bad sector made a segment's transfer fail for ever

**Found by** an independent test of the store, by reading. The healthy target directory showed the `problem`, and each attempt wrote a checkpoint. A retiring directory with a bad sector never emptied.

**Cause.** The transfer copied whole files, and never reported a read error of its source as possible damage.

**Fix.** It reports the error, which starts a verification and then repair, and leaves the segment where it is. Once repair has finished, it copies the unreadable blocks as zeros.
It does not do so earlier, because such a block may hold a last copy and become readable again.

**Cost.** None.

**Test.** `a_segment_with_a_bad_sector_moves_once_repair_has_replaced_its_records`.
