# A rebuild dropped a segment whose header was damaged

**Found by** an independent test of the store, by reading.

**Cause.** Without the header and the index, the replay computed the salt from the file's identity. A moved or copied file has another one, so no frame verified, and the segment was deleted as empty.

**Fix.** The replay takes the salt from a moved file's name. For another file, it takes the bytes in the damaged header if the first frame confirms them.
A copy in the data directory whose salt bytes are lost too stays unreadable without the index, and repair restores its records.

**Cost.** None.

**Tests.** `a_rebuild_keeps_a_moved_segment_whose_header_is_damaged`, `a_rebuild_keeps_a_copied_segment_whose_header_is_damaged`.
