# A resumed range skipped expired blocks

**Found by** an independent test of the reads, before any release had the bug. A client stalled in a range of 4,800 empty blocks, another read preempted it, and the blocks expired.
The client then got blocks 0 to 1,258 and the frame that marks a complete range, without a frame for the others.

**Cause.** A frame that [is suspended](ranges-preempt-each-other.md) is recognized in the next turn by its payload. The payload of an empty block equals that of the item for expired blocks, whatever its last sequence.
The gateway took that item for the rest of the frame, wrote no header, and continued after it.

**Fix.** A frame whose last byte is in the chunk is complete, so only a payload with unsent bytes is suspended. Such a payload can match only the same sequence's.

**Cost.** None.

**Test.** `blocks_that_expire_after_a_preempted_empty_block_get_their_frame`.
