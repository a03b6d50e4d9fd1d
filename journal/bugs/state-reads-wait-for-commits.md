# Reads by sequence waited for other apps' syncs

**Found by** an independent test of the limits. With syncs of 150 ms and 100 writes a second, 41 to 44% of the reads by sequence failed, while every write and every read by certificate succeeded.

**Cause.** The store shows only committed records, so each `GetStates` first waited until the whole log was synced. Meanwhile it held one of its connection's 8 slots, and one of the validator's 32.

**Fix.** The log lists the state certificates that are not committed yet. A read waits only for those that its answer would omit, and does so before it takes a slot.
The answer is the same as before: it has every state of its range that was appended before the read, and its certificates are durable.
Waiting only when the store lacks a state was rejected. It still holds a slot for each read of a new or expired state, and misses a renewal that is being committed.

**Cost.** Two more locks for each stored state certificate.

**Test.** `reads_by_sequence_do_not_wait_for_the_commits_of_another_app`. In the independent test's script, no read fails.
