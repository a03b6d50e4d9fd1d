# Waiting state posts held their blobs without a limit

**Found by** a review of deleted tests.

**Symptom.** Behind a slow or blocked state, each concurrent `post_state` kept or retrieved its blob until its timeout.

**Cause.** The [window](../writer-window.md) removed a limit of 16 MiB together with its test.

**Fix.** A writer's state posts share 48 MiB: the window's 32, and those 16. A post beyond that waits for the budget before it takes or retrieves its blob,
unless it is the next one. The gateway accounts for these blobs itself, and is exempt.

**Cost.** A longer backlog retrieves the blobs that have left the cache. A retrieval that turns out not to fit starts again.

**Test.** `waiting_state_posts_hold_at_most_16_mib_of_blobs_beyond_the_window`.
