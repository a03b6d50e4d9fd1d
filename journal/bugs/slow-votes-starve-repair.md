# Slow votes starved the repair of certified blobs

**Found by** the whole promise check of `266bfe3`, with 10 validators and 300 apps, on cores of which the hypervisor took half.
[An earlier run](../promise-check-completion.md#runs) had shown the same slow refill.

**Symptom.** A validator that had been down for 25 s was `ready` after 408 s. Forty recoveries missed their limit, with medians near the retention of 300 s: the backlog drained by expiry.

**Cause.** Once votes took 26 ms, a repairer paused for 1 s before each batch of 8 blobs. A requester counts a batch as stalled after 1 s, so it suspended
that repairer and closed its window, down to one batch. Disks with slow syncs suffice, on idle cores.

**Fix.** A repair batch pauses for at most 100 ms, which a requester counts as neither late nor stalled, and the window keeps at least four batches.
Completions, which abandoned uploads can cause, still pause for up to 1 s.

**Cost.** On saturated validators, repair now takes more from the writes. That was not measured.

**Test.** `repair_keeps_up_with_the_writes_on_disks_with_slow_syncs`. Of 4,000 blobs in 40 s, 1,308 were repaired in that time before the fix, and 3,576 after it.
The window's unit test now expects the new minimum.
