# A transient read error in the index stopped writes until a restart

**Found by** an independent test of the store. Reads of the index's tables failed with EIO for 3 s on four validators, and no block was certified afterwards.

**Cause.** Maintenance treated every error as a failed write, which is final. So did a checkpoint for the error of a merge.

**Fix.** An error in a lookup fails that call only, and is reported as the validator's `problem` while it lasts. A failed merge is repeated after 2, 4, 8, 16 and 32 checkpoints.

Three steps could not be repeated after an error, and now can. By reading, dropping several segments forgot to remove the earlier files, a sweep forgot the
loss that it had found, and a rollover left a minimum length that would have made its closed segment look truncated, which is a lock loss.

**The first fix was incomplete.** Its tests passed, and the original case still stopped all four validators: a checkpoint also reads its new table back.
A batch that fails before it writes a manifest is now repeated too, and its tables are removed.

**The sixth failure** in a row was still final, since each failed merge left its partial tables. From then on, a merge of the batches fails only its checkpoint, its tables are
removed like a failed batch's, and the next checkpoint repeats it. A background merge is repeated without a limit, with a delay that keeps doubling.
Tests: `writes_resume_after_six_failures_of_a_merge`, `a_merge_that_keeps_failing_leaves_no_further_table`, `batches_are_written_while_a_background_merge_keeps_failing`.

**Cost.** A failed background merge, and the first five of the batches, leave their partial tables until the next start. Removing them was rejected:
by their ids they look like merged tables that a lookup still reads.

**Tests.** `maintenance_resumes_after_a_read_error_at_any_lookup`, `a_checkpoint_whose_table_fails_is_repeated_and_leaves_no_file` and `a_merge_that_cannot_read_a_table_is_repeated_a_bounded_number_of_times` fail without the fix.
