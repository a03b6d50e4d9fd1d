# Large chunked uploads gave small writes 429

**Found by** an independent test of the gateway.

**Symptom.** Behind 140 queued chunked blobs of 2 MiB, an app's block of 512 KiB got 429 after the whole wait.

**Cause.** A chunked body holds its first MiB in the small budget while it waits for the large one.

**Fix.** Waiting bodies may hold half of the small budget, and half of their app's share. The block then took 0.05 s.

**Cost.** Further chunked bodies get 429 at once: by default, beyond 32 for one of several apps on four validators.

**Tests.** `chunked_bodies_that_wait_for_the_large_budget_leave_room_for_small_ones`.
