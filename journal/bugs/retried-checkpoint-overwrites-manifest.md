# A repeated checkpoint overwrote the index's current manifest

**Found by** an independent test of the store. Two of four validators were killed while they had one or two free file descriptors. Both had a lock loss, and writes halted.

**Cause.** The library writes the next manifest, renames its pointer, and then opens two more files to sync them. If that fails, the pointer is ahead of the tree in memory.
The next attempt truncated the manifest that the pointer named, and failed before its own rename.

**Fix.** Before a batch or a merge, and after a failed one, the pointer is set back to the manifest in memory, under the library's lock. If that fails, so does the attempt.

**Cost.** One more lock and `stat` for each batch and merge. A background merge that is already running can still overwrite the manifest, if it ends before the pointer is restored
and then fails too. The next attempt repairs that, so only a crash in between is a lock loss.

**Test.** `a_repeated_batch_does_not_overwrite_the_current_manifest`.

**A second find.** An independent test showed that a read error after such a failure stopped writes until a restart: the leftover manifest looked like that of the later batch.
Each batch now first removes it, once the pointer is synced: `the_manifest_of_an_earlier_failure_does_not_make_a_failed_table_final`.
That removal reads the pointer, and the same test then made this read fail. Its error is now transient too: `the_manifest_of_an_earlier_failure_does_not_make_an_unreadable_pointer_final`.
By reading, a background merge that writes its manifest just as a batch fails can still make that failure final.
