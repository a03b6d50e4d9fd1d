# A repeated `--from oldest` export passed after it had missed blocks

**Found by** an independent test of the audit commands.

**Symptom.** An app had no retained block at an export's first run, and then posted blocks that expired before the second. Later runs, and `verify-export`, exited with 0.

**Cause.** The export did not record which gap its first run had accepted. Each run guessed it from whether a block had been exported.

**Fix.** The manifest, now version 3, records each app's number of states at the first run, and whether a run had `--all`: an app that appears later had none.
One predicate, `is_initial_gap`, serves the running replay, a resumed one and `verify-export`. An older export takes its present end as that number.
A directory of archived parts has no such manifest, and `--from oldest` there at first accepted any gap before its first block.
It now counts a listed gap as possibly missed, unless `--compare-heads` confirms the expiry. A replay with `--from oldest` lists no initial gap, so its archive still passes.

**Tests.** `from_oldest_accepts_no_block_that_was_posted_after_the_first_run` and `an_export_of_all_retained_blocks_passes_the_comparison_with_the_heads`.
