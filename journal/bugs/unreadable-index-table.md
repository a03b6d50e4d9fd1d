# A validator with a bad sector in its index stayed `ready`

**Found by** an independent test of the store's fixes. Reads of one block of an index table failed with EIO. An audit got errors from the validator, which stayed `ready` and logged nothing.

**Cause.** The scrub's read errors counted only for segments. For a table it logged at debug level, and went on to the next.

**Fix.** The scrub repeats the failed read at each step, until it succeeds or a merge replaces the table. The validator logs a warning, and is not `ready` meanwhile.
Marking the index as corrupt was rejected by reasoning: a rebuild is a lock loss, so an outage of more than `f` disks would halt the network.

**Cost.** A permanent error needs the operator, who removes `index/`. After a restart, the validator is `ready` until the scrub reaches the block again.

**Test.** `entries_are_unchecked_while_an_index_table_is_unreadable`.
