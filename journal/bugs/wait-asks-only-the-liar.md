# After an outage, a wait for a state asked only the liar

**Found by** an independent test of the clients.

**Symptom.** `?wait=` answered up to 11 s after the state existed.

**Cause.** Probes went to the best-ranked validator. One that denies every state never fails, and the others got one probe in 16 s.

**Fix.** Probes ignore the ranking. They overlap, so a silent validator costs one interval.

**Test.** `wait_for_a_state_ends_soon_after_an_outage_beside_a_denier`.
