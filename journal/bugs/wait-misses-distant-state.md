# A wait for a state never ended on distant validators

**Found by** independent tests of the SDK and of the gateway.

**Symptom.** With a round trip above 100 ms, `wait_for_state` never returned, and `?wait=` missed the state.

**Cause.** Each probe was dropped after the hedge delay, which no dropped probe could raise.

**Fix.** Probes keep their interval and stay in flight for about 4 s. A follower uses the same wait.

**Test.** `waits_for_a_state_end_on_distant_validators`, at 300 ms and 1.5 s, with one of four validators silent.
