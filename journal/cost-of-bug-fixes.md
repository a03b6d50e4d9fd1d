# What the fixes after 0.3.0 cost at nominal load

Several fixes touch the write path: the file `synced`, the classes of space, kept fragments, and the periodic comparisons of heads and grants.

`CERTDA_DISABLE_IFMA=1 TMPDIR=/dev/shm scripts/bench-local --duration 45s --timeout 10s` ran on an idle AMD EPYC with 32 cores and no IFMA, for the two commits in turn.
Each run certified all 13,500 blocks, and the host took the CPUs away for 1 to 5 s in all.

| Commit | p50, ms | p99, ms | A validator's CPU time for a block, us |
|---|---|---|---|
| `4991db91` (0.3.0) | 37.5, 37.5, 36.4 | 49.3, 48.6, 48.5 | 577, 571, 565 |
| `dd7b0c8d` | 37.8, 37.2, 37.2 | 49.8, 49.2, 49.2 | 579, 570, 574 |

The medians differ by about 1%, which three runs do not resolve. The data was in memory, so the added syncs of checkpoints are not measured. Nor is the flow with two calls.
