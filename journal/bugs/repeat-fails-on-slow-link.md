# On a slow link, no repeat of a certified block returned

Found by an independent test of the clients. A regression of [restoring a lost block](repeated-post-leaves-block-lost.md).

**Symptom.** With 5 MiB blocks, 10 Mbit/s and a timeout of 10 s, the first post succeeded, and every repeat got 503.

**Cause.** A repeat had a quarter of its timeout to download k fragments. It took an unfinished download for a lost block, and then uploaded all n fragments in the rest.

**Fix.** A repeat first sends `GetPromises`, which is now a public read. q reported holders include k correct ones, so nothing is transferred. Otherwise it downloads as before,
and then uploads only the fragments that validators ask for, so each attempt keeps its progress.

**Not chosen.** Only the second half. The votes queue behind the abandoned download on the same connections, and each repeat costs quota and extends the retention.

**Cost.** One more round trip and a grace period where fewer than q report the block, as with validators of 0.1.0. A report came from the index, so it [missed undetected damage](repeat-misses-undetected-damage.md).

**Tests.** `a_repeated_post_transfers_no_fragment_of_a_block_that_a_quorum_holds`, `a_repeated_post_whose_download_times_out_uploads_only_the_missing_fragments`.
`a_repeated_post_uploads_its_block_only_if_that_is_not_retrievable` expected uploads to the two remaining holders too, which was the bug. It now expects none there.
