# `--from oldest` counted the initial gap as missed

**Found by** an independent test of the audit commands, in which 7 missed blocks gave a `missed_count` of 168.

**Cause.** Validators keep only the last of an app's deleted certificates. Once they had deleted a block that was retained at the start, the replay got one range, and could not split it.

**Fix.** At its start, a replay finds the end of each app's initial gap from certificates alone, 64 apps at a time, in tasks that no block or output delays. An export records it.
The replay and `verify-export` count missed blocks from there.

**Cost.** With a retention, and `--from oldest` or an export, each app's first block waits for a few more certificate reads, or for one more `--timeout` if they fail.

**What has no fix.** Validators delete a block no earlier than the clock allowance after its expiry. If an outage or a kill delays the search beyond such a deletion, no certificate
shows where the gap ended, and the whole range counts. Accepting it instead would pass a replay that has missed blocks.
`known_issue_a_delayed_search_for_the_initial_gap_counts_only_missed_blocks` shows it, with a manifest that is edited to what such a kill leaves.

**A second attempt.** The manifest got the search's result only a second after the request, so every kill in that second lost it. It is now written when the last search ends,
before that app's first block: `a_replay_that_is_killed_at_its_first_block_has_recorded_the_initial_gap`. The rest remains. Whether block 1 expired before or after the start,
the manifest and every later answer are the same. Rejected on paper:

| Option | Why not |
|---|---|
| Take the start time again after a delayed search | The count is exact for that time, but a replay that missed blocks exits with 0 |
| Count only the range's last block, which is known to be missed | Too low whenever more were missed |

**Test.** `from_oldest_does_not_count_the_initial_gap_after_it_has_grown`.
