# `--from oldest` counted the initial gap as missed

**Found by** an independent test of the audit commands, in which 7 missed blocks gave a `missed_count` of 168.

**Cause.** Validators keep only the last of an app's deleted certificates. Once they had deleted a block that was retained at the start, the replay got one range, and could not split it.

**Fix.** At its start, a replay finds the end of each app's initial gap from certificates alone, 64 apps at a time, in tasks that no block or output delays. An export records it.
The replay and `verify-export` count missed blocks from there.

**Cost.** With a retention, and `--from oldest` or an export, each app's first block waits for a few more certificate reads, or for one more `--timeout` if they fail.

**What has no fix.** Validators delete a block no earlier than the clock allowance after its expiry. If an outage or a kill delays the search beyond such a deletion, no certificate
shows where the gap ended, and the whole range counts. Accepting it instead would pass a replay that has missed blocks.
`known_issue_a_delayed_search_for_the_initial_gap_counts_only_missed_blocks` shows it, with a manifest that is edited to what such a kill leaves.

**Test.** `from_oldest_does_not_count_the_initial_gap_after_it_has_grown`.
