# Two disk faults that keep one validator waiting

**The first is open.** Neither loses data or gives a wrong answer, and the validator counts among the f meanwhile.

**A disk without a free block applies no amendment.** A validator that has filled its own disk keeps a headroom, and applies one there. If other files take that too, it cannot replace the file `epochs`, and retries until space is freed.
Entering the epoch without a sync could reopen the previous one after a crash. A reserved file would need the size of every amendment so far, and would change the stored format.

**A stalled segment directory blocked a start.** [A timeout on each operation](stalled-directory-takes-all-threads.md) has fixed that.

**Tests.** `a_full_disk_applies_an_amendment_in_its_headroom` and `known_issue_a_disk_without_a_free_block_applies_no_amendment`.
