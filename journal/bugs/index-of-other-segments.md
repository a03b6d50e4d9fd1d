# An index was used with segments that it was not written for

**Found by** two independent tests of the operator's tools.

- `rm data/*` without `-r` left another network's `index/`. The validator voted with that network's apps, and its answers blocked its peers' recovery.
- Salvaged segments were copied into a directory that had been started empty. All their records counted as damaged, or their files were deleted as expired.

**Cause.** Only the mark and the segments name their owner, and the start compared salts only from the checkpoint's segment on, and kept the index's.

**Fix.** The start rebuilds the index if a segment's salt differs from the indexed one, or if neither the mark nor a segment shows whose it is.
Each case was a lock loss before, or is a restore. Storing the owner in the checkpoint would not cover indexes of earlier versions.
Segments that the index does not list are [added to it](unlisted-segments-deleted.md).

**Cost.** A start reads one block of each segment.

**Tests.** `the_index_of_another_network_is_discarded`, `segments_that_are_restored_beside_another_index_are_read`.
