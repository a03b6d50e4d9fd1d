# After an outage, one app's slow upload stopped another app's small blocks

**Found by** an independent test of the [unloading of pending blocks](blocked-apps-keep-write-memory.md), which introduced it.

**Symptom.** With all validators ready again, an app with three pending blocks of 512 KiB got 429 for as long as another app's upload of 64 MiB lasted.

**Cause.** A stalled app's bodies used the share that all stalled apps have in common, and kept it after the app had synchronized. A reload reserved the sum of its
blocks as one body, so three small blocks waited in the large class.

**Fix.** The common share holds only reloads, so no client controls how long it is occupied, and it has no waiting slots to exhaust. Bodies use their app's own
share. Each reloaded block counts in its own size class.

**Cost.** A blocked app's new blocks occupy its own share until its next failed synchronization unloads them.

**Test.** `slow_large_uploads_delay_no_small_blocks_of_a_stalled_app`.
