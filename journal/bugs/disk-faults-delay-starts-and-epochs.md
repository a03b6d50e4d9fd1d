# Two disk faults that kept one validator waiting

**Both are fixed.** Neither lost data or gave a wrong answer, and the validator counted among the f meanwhile.

**A disk without a free block applied no amendment,** because the validator could not replace the file `epochs`. Entering the epoch without a sync could have reopened the previous one after a crash.
It now frees part of a [reserve file](full-disk-has-no-way-out.md).

**A stalled segment directory blocked a start.** [Each operation now has a timeout](stalled-directory-takes-all-threads.md).

**Tests.** `a_full_disk_applies_an_amendment_in_its_headroom`, `a_disk_without_a_free_block_applies_an_amendment` and `a_stalled_segment_directory_does_not_block_a_start`.
