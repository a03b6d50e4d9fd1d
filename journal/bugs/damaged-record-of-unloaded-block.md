# A damaged log record of an unloaded block stopped its app

**Found by** an independent test of the [unloading of pending blocks](blocked-apps-keep-write-memory.md), which introduced it.

**Symptom.** After one flipped bit in the record, all of the app's writes failed until the gateway restarted, a repeat of the same bytes too.

**Cause.** `reload_blobs` looked for the block only in the log.

**Fix.** It takes the block from a repeated post, or retrieves it from the validators. The header stays the same.

**Limit.** If the validators lack the block and no post repeats it, the app's writes fail until the gateway restarts.

**Test.** `an_unloaded_block_with_a_damaged_record_is_finished_from_a_post_or_the_validators`.
