# A reader's fast clock hid the proof of an invalid encoding

**Found by** an independent test of the clients.

**Symptom.** With its clock 2 h ahead and a retention of 1 h, `get --blob-id` gave exit code 3 instead of 5.

**Cause.** The proof's certificate was discarded as expired by the local clock, and a read by blob id never sampled the validators'.

**Fix.** It samples them after an unavailable attempt, as reads by certificate do.

**Test.** `a_fast_reader_clock_hides_no_proof`.
