# Damage to the index accumulated until one audit halted the network

**Found by** an independent test of the operator's tools. It flipped one bit in an index table on two of four validators, scrub passes apart. An audit then found both at once,
and both restarts were lock losses.

**Cause.** The scrub read only segments. Without a retention, nothing else reads an old table.

**Fix.** Each scrub step also hashes an eighth as many bytes of the table files, against the checksums in the manifest. A scan of the keys would not do: it skips filter blocks and cached blocks.

A corrupt index stops that validator's writes until it has restarted itself, which [keeps its locks](corrupt-index-is-lock-loss.md).

**Cost.** An eighth more scrub reads.

**Test.** `the_scrub_finds_a_flipped_bit_in_an_index_table`.
