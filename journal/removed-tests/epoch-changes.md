# Simulation checks that changed with epochs

No test was removed. The first two changes apply only from epoch 2 on, so they affect no earlier seed.

| Check | Change | Why |
|---|---|---|
| Healing | An app with a stranded head needs no progress and no convergence, and its head may read as unavailable. Its blobs, and all other apps, are checked as before | Its old head is on at most f validators, and cannot be completed. [The fault model](../../docs/fault-model.md#what-still-waits) lists that wait |
| `stale_view` | A view also covers a state through `highest_locked_sequence` | That bound is how `AppView` reports an old head that too few answers confirm |
| The ledger | Votes make a subject certifiable only within one epoch, and `P3_forgotten_vote` counts only those voters | Votes of different epochs never add up |
