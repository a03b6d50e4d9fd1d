# After a lost log, 64 states run one at a time

Found by an independent test under load.

**Symptom.** After a failover from key and grant, at a round trip of 150 ms, a window of 64 blocks took 18 s. At 300 ms, 13 of them timed out.

**Cause.** Each of the [next 64 states](../writer-window.md#after-a-lost-log) is a replacement, which needs its own denials.

**Fix.** With [intents](../intents.md) a successor needs no replacements. It retrieves the blobs of a lost window concurrently, and finishes them as one window.
Replacements remain, one at a time, after a writer without intents.

**Tests.** `a_full_window_after_a_lost_log_is_pipelined_on_a_distant_network` and `a_window_that_only_silent_validators_have_locked_is_finished_at_once`.
