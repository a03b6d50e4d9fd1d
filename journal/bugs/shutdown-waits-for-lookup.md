# A validator's shutdown waited for the lookup of a peer's name

**Found by** an independent test of field conditions, with a resolver that took 30 s to fail.

**Symptom.** A validator exited 28 s after SIGTERM.

**Cause.** The lookup ran in the runtime's blocking pool, and dropping a runtime waits for that pool. A program that embeds the SDK had the same wait.

**Fix.** A lookup runs on a detached thread. That costs one thread for each connection attempt to a name, and none for an IP address.

**Test.** `a_runtime_shuts_down_during_a_lookup`, which fails without the fix.
