# An acknowledged block that had expired read as pending

**Found by** an independent test of the core, which read old blocks while validators were restored and restarted.

**Symptom.** `/blocks/N` gave 503 `pending`, and said that the app had not finished a header. The block was certified and had expired, so 410 was right.
With one of four validators down for 10 s and a retention of 8 s, that happened in 13 of 7,905 reads in two runs. It happened in none of 3,844 without the downtime.

**Cause.** After a verdict of expiry, the gateway [looks the state up again](reader-told-to-skip-future-block.md), to tell an expired state from an unfinished header.
A validator deletes later after a downtime. If only the second lookup reached that validator, it found the state and skipped nothing, which the gateway took for an unfinished header.

**Fix.** The second lookup returns the state if it finds one, and the read continues with it. Three runs with the downtime then had no such answer in 9,731 reads.

**Cost.** None.

**Test.** `an_expired_state_is_pending_only_if_no_certificate_reaches_it` covers the decision. `an_expired_block_whose_state_only_a_second_lookup_finds_reads_as_expired` forces the race with relays between a gateway and its validators.
