# `--from oldest` passed without blocks that were retained at its start

**Found by** an independent test of the clients.

**Symptom.** With 24 apps, a slow replay exited with 0 and lacked 480 of 1,440 blocks.

**Cause.** Only 16 apps run at once, and whatever expired while an app waited counted as its initial gap.

**Fix.** The replay samples the validators' time at its start, and an export keeps that of its first run. A range is an initial gap only if it had expired by then.
A first replay that is slower than the expiry now exits with 4.

**Test.** `from_oldest_accepts_no_block_that_was_retained_at_the_start`.
