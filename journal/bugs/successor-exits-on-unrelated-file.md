# One unrelated file ended a successor's wait for its seat

**Found by** an independent test of the runbooks. With `.snapshot` in its data directory, a successor exited after 5 s with an error that blamed the key.

**Cause.** Any entry but `lost+found` made the directory count as used.

**Fix.** Only the store's format mark does. The error for a used directory names it, and both ways out.

**Cost.** None.

**Test.** `a_key_without_a_seat_waits_unless_its_directory_has_a_validators_data`.
