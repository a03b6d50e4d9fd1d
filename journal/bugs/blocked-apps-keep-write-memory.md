# Blocked apps kept a gateway's write memory for ever

**Found by** a review of the [gateway's memory](../gateway-memory.md).

**Symptom.** Four apps whose pending blocks could not be finished, or two with large blocks, gave every other app's writes 429.

**Cause.** A writer kept the blobs of its window until they were certified, and each app has a quarter or a half of the budget.

**Fix.** If a synchronization fails while the budget is half full, the writer drops its logged blobs (`Writer::unload_blobs`). Its next call reads them from the
log, or retrieves them. Until a synchronization succeeds, the app is *stalled*: those reloads use one share that all stalled apps have in common.
New bodies [do not](slow-upload-blocks-stalled-apps.md).
A write reserves the reload before its body, so nobody waits for memory while holding some.

**Rejected.** A separate budget for reloads would add 256 MiB to the total. Unloading without the common share would let blocked apps and their clients' retries
take the budget again at once.

**Cost.** After an outage that outlasts two timeouts and half fills the budget, apps resume in turns, and may wait behind blocked ones. A write whose body is
still arriving during the unloading gets 429.

**Tests.** `a_blocked_app_frees_its_write_memory`, `an_unloaded_block_is_freed_and_then_finished_from_the_log`.
