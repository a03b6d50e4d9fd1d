# Two disk faults that keep one validator waiting

**Both are open.** Neither loses data or gives a wrong answer, and the validator counts among the f meanwhile.

**A disk without a free block applies no amendment.** A validator that has filled its own disk keeps a headroom, and applies one there. If other files take that too, it cannot replace the file `epochs`, and retries until space is freed.
Entering the epoch without a sync could reopen the previous one after a crash. A reserved file would need the size of every amendment so far, and would change the stored format.

**A stalled segment directory blocks a start.** The start opens it, lists it, measures and replays its segments, and writes its marker, all on one thread. A timeout on the first step would not cover a frozen file system, which
blocks only writes. One on the replay would have to abandon a half-built index. The operator can remove the directory from `segment_directories`, and its segments are then repaired.

**Tests.** `a_full_disk_applies_an_amendment_in_its_headroom`, `known_issue_a_disk_without_a_free_block_applies_no_amendment` and `known_issue_a_stalled_segment_directory_blocks_a_start`.
