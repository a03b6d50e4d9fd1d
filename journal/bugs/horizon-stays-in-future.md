# After a corrected error of all clocks, new writes were deleted

Independent tests of the store and of the operator's procedures found it. All clocks were ahead by more than the retention for a few seconds, with one write. Every
later blob was certified, and deleted when its segment closed.

**Cause.** One future certificate moved the store's horizon, which never decreased. No vote was checked against it.

**Fix.** See [the design](../agreed-time.md). Deletion advances at most twice as fast as the monotonic clock. The horizon decreases when the clock contradicts it, a
stored one deletes nothing before that check, and no vote below it is released. A certificate ahead of the clock stops being evidence. A relocation that skipped
records under a higher horizon does not release its segment. A blob that was deleted early counts as missing once a peer supplies its certificate.
The scrub returns the certificates of surviving fragments to the inventory, for one index lookup for each certificate.

**Attempts that failed.**

- Discarding the future evidence left a refilled validator on an idle network with none, and it expired nothing. The evidence now falls to the latest certificate that is not ahead.
- The relocation model showed that a lowered horizon made the usage counters subtract a blob twice. A counter now loses only what it holds.

**Tests.** `a_brief_step_of_all_clocks_loses_no_earlier_or_later_blob`, `a_validator_that_expired_blobs_early_restores_them_after_the_correction`,
`a_clock_that_is_set_back_during_a_relocation_keeps_the_skipped_records`, and the store's `clock_steps.rs`.
