# Later states starved the blob of a missing sequence

Found by an independent test of the gateway under faults.

**Symptom.** With `--max-buffered 1MiB --timeout 2s`, an app that posts 30 blocks at once in two calls each made no progress for 50 s after the faults ended.

**Cause.** Its share held three bodies. Each later state kept its blob's memory while it waited for the missing sequence, failed, and was retried. A blob has no sequence, so the
missing one queued behind all of those, and timed out. A full share of small bodies also evicted no cached blob.

**Fix.** While an app's share is half full, its cached blobs are evicted, and a state after a gap gets 429 before it takes its blob. That also requests a synchronization,
since another copy of the app may have filled the gap.

**Result.** Two runs of that test with different seeds were stuck before, and both finished afterwards.

**Cost.** Under that pressure a true gap is a 429, not a 409, and a state that follows its blob by over 200 ms retrieves it.

**Tests.** `a_state_after_a_gap_leaves_a_half_full_share_to_the_missing_blob`, `a_full_share_of_small_bodies_causes_an_eviction`.
