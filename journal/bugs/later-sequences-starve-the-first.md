# Later sequences took the quota of the first

Found by an independent test of the gateway.

**Symptom.** An app with a quota of 1 MiB/s sent 64 blocks of 512 KiB, sequence 0 last. Sequence 0 got 429 "quota is exhausted" up to 37 times, although nothing had been sent.

**Cause.** Admission refuses a write at once if the waiting writes exceed what the quota can admit in time. It counted later sequences, which cannot start before that write.

**Fix.** The estimate for a write with a sequence omits the later sequences.

**Cost.** Writes that arrive in descending order are refused after half their timeout, not at once.

**Test.** `waiting_later_sequences_do_not_take_the_quota_of_the_first`.
