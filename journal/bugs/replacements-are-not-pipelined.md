# After a lost log, 64 states run one at a time

Found by an independent test under load. **Open.**

**Symptom.** After a failover from key and grant, at a round trip of 150 ms, a window of 64 blocks took 18 s. At 300 ms, 13 of them timed out.

**Cause.** Each of the [next 64 states](../writer-window.md#after-a-lost-log) is a replacement, which needs its own denials.

**Why it is open.** Nothing was built. The denials cannot be collected ahead: a validator has one fence for an app, so the denial of a later sequence refuses the earlier headers, and
their completion too. One denial for the whole range changes the protocol.

**Test.** `known_issue_a_full_window_after_a_lost_log_times_out_on_a_distant_network`.
