# A repeated post succeeded for a block with undetected damage

Found by an independent test of the writer's fixes. A regression of [checking a block without a transfer](repeat-fails-on-slow-link.md).

**Symptom.** With a block's fragment overwritten on three of four validators, a repeated post got 200 and uploaded nothing. Every read then got 503.

**Cause.** The repeat trusted `GetPromises`, which read only the index.

**Fix.** For a client, a validator first reads the fragment, which verifies its checksum. The read is scheduled and charged like `GetFragments`. A client may name only one blob.

**Cost.** One disk read on each validator for each repeat, and that share of the readers' rate. No fragment is sent.

**Test.** `a_repeated_post_restores_a_block_with_undetected_damage`.
