# A repeated checkpoint overwrote the index's current manifest

**Found by** an independent test of the store. Two of four validators were killed while they had one or two free file descriptors. Both had a lock loss, and writes halted.

**Cause.** The library writes the next manifest, renames its pointer, and then opens two more files to sync them. If that fails, the pointer is ahead of the tree in memory.
The next attempt truncated the manifest that the pointer named, and failed before its own rename.

**Fix.** Before a batch or a merge, and after a failed one, the pointer is set back to the manifest in memory, under the library's lock. If that fails, so does the attempt.

**Cost.** One more lock and `stat` for each batch and merge.

**Test.** `a_repeated_batch_does_not_overwrite_the_current_manifest`.

**A second find.** An independent test showed that a read error after such a failure stopped writes until a restart: the leftover manifest looked like that of the later batch.
Each batch now first removes it, once the pointer is synced: `the_manifest_of_an_earlier_failure_does_not_make_a_failed_table_final`.
That removal reads the pointer, and the same test then made this read fail. Its error is now transient too: `the_manifest_of_an_earlier_failure_does_not_make_an_unreadable_pointer_final`.

**A race with a background merge,** found by reading. The library commits a merge under its own lock, so nothing can restore the pointer between a failed batch and a merge that waits for that lock.

- That merge overwrote the manifest that the pointer named, and a crash then was a lock loss. Each successful change now also writes its pointer to `index/confirmed`, which costs one sync. If `current` or its manifest is damaged, a start
  returns to that manifest, which the library never overwrites. An outdated one is an earlier checkpoint: the log is replayed from there, and a segment or table that has gone since is a lock loss as before.
  Test: `a_crash_while_a_merge_overwrites_a_failed_manifest_keeps_the_index`.
- The merge's manifest looked like that of the failed batch, which made the failure final. No such failure is final any more, since each repetition first restores the pointer.
  Test: `a_manifest_that_appears_during_a_failed_batch_does_not_make_it_final`.

Both tests create the files that the race leaves; neither runs the race itself.
