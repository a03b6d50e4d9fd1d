# A segment directory that returned was stored twice for good

**Found by** an independent test of the store.

**How it showed.** Repair had replaced the records of a failed directory when it returned. Without a retention, nothing ever deleted either copy.

**Cause.** Only expiry freed segments.

**Fix.** The recheck of a returned segment counts the records that have an indexed copy. With a quarter of them, and once the validator has restored its inventory, the relocation copies the other records and drops the segment.
A segment that is about to expire is left to expiry.

Dropping a lost segment as soon as repair has ended would be simpler. It was rejected: if all validators lose a shared volume together, repair finds nothing missing, and the returning files would be the only copies.

**Cost.** At most three bytes are copied for each that is freed. The counts are not stored, so a restart between the recheck and the relocation leaves those duplicates until they expire.

**Test.** `what_repair_has_replaced_is_freed_once_its_directory_has_returned`.
