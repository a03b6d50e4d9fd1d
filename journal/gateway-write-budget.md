# The gateway's write budget

**Problem.** All bodies shared one budget, and a write that did not fit got 429 at once. Large posts of other apps
therefore refused a small app.

**Method.** 4 validators with their data in memory, and one gateway with default options, on a 32-core machine that other
jobs shared. 64 apps each post one 64 MiB blob at the same time, and another posts 1 kB every 100 ms, closed loop. One run
each. The new code is a development build, so the times are not comparable with the release's.

| Design | Route | Large certified | Small certified | Time | Peak memory |
|---|---|---|---|---|---|
| Released | blobs | 16 of 64 | 4 of 11 | 5 s | 2,849 MiB |
| Two size classes, with queues | blobs | 64 | 39 of 39, slowest 1.1 s | 25 s | 1,956 MiB |
| The same | blocks | 64 | 36 of 36, slowest 1.2 s | 17 s | 952 MiB |
| The same | blob, then state | 64 | 31 of 31 | 20 s | 1,315 MiB |
| And every state post reserves its blob | blob, then state | 64 | 545 of 545 | 73 s | 2,822 MiB |
| And only one that may retrieve it does (chosen) | blob, then state | 64 | 37 of 37, slowest 1.3 s | 22 s | 1,260 MiB |

With 31 validators and 24 large blocks the peak was 990 MiB, and 3,201 MiB when all 24 were then read at once.

**A wrong guess.** A state post retrieves and encodes a blob that the writer no longer caches, so it has to be charged.
Charging every state post put it behind all waiting uploads. The cached encoding expired there, and every blob was
retrieved again.

**Rejected without a run.** One queue for all sizes: a small write would wait behind 4 GiB of large ones. Attaching the
reservation to the bytes: a paused validator's send queue would hold it, and stop all writes. Holding a blob's reservation
while the writer caches it: by calculation, that limits large blobs to about 70 MB/s.

**Later.** The writer's cache and window were outside this budget. [gateway-memory.md](gateway-memory.md) brings them in, by attaching the
reservation after all.
