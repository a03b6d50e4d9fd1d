# A damaged log record of an unloaded block stopped its app

**Found by** an independent test of the [unloading of pending blocks](blocked-apps-keep-write-memory.md), which introduced it.

**Symptom.** After one flipped bit in the record, all of the app's writes failed until the gateway restarted, a repeat of the same bytes too.

**Cause.** `reload_blobs` looked for the block only in the log.

**First attempt.** It took the block from a repeated post, or from the validators. If neither had it, the app's writes still failed until a restart.
By reading, later records could also be appended behind the damaged one, where no restart finds them.

**Fix.** The writer does what a restart does. It reads the log's end again, drops the headers from the damaged one on, and takes a new round.
Recovery finishes those that the validators have, and new headers at their sequences are replacements.

**Cost.** Those sequences are not pipelined.

**Tests.** `an_unloaded_block_with_a_damaged_record_is_finished_from_a_post_or_the_validators`, which expected the failure of `synchronize()`,
and `a_chain_continues_after_the_loss_of_an_unloaded_block`.
