# `--from oldest` counted the initial gap as missed

**Found by** an independent test of the audit commands, in which 7 missed blocks gave a `missed_count` of 168.

**Cause.** Validators keep only the last of an app's deleted certificates. Once they had deleted a block that was retained at the start, the replay got one range, and could not split it.

**Fix.** At its start, a replay finds the end of each app's initial gap from certificates alone, 64 apps at a time, in tasks that no block or output delays. An export records it.
The replay and `verify-export` count missed blocks from there.

**Cost.** With a retention, and `--from oldest` or an export, each app's first block waits for a few more certificate reads, or for one more `--timeout` if they fail.

**No exact count exists after a delay.** Validators delete a block no earlier than the clock allowance after its expiry. If an outage or a kill delays the search beyond such a deletion, no certificate
shows where the gap ended, and the whole range counted. Accepting it instead would pass a replay that has missed blocks.

**A second attempt.** The manifest got the search's result only a second after the request, so every kill in that second lost it. It is now written when the last search ends,
before that app's first block: `a_replay_that_is_killed_at_its_first_block_has_recorded_the_initial_gap`. The rest remains. Whether block 1 expired before or after the start,
the manifest and every later answer are the same. Rejected on paper:

| Option | Why not |
|---|---|
| Take the start time again after a delayed search | The count is exact for that time, but a replay that missed blocks exits with 0 |
| Count only the range's last block, which is known to be missed | Too low whenever more were missed |

**The fix of the rest.** Both options force one number on an interval. The summary now gives the interval: `missed_count` has the blocks that are known to be missed, which are the one
whose certificate ends the range and all later ones, and `possibly_missed_count` has those before it. Either gives exit code 4. The manifest records the boundary, so later runs and `verify-export` agree.

**Tests.** `from_oldest_does_not_count_the_initial_gap_after_it_has_grown`, and `a_delayed_search_for_the_initial_gap_counts_only_missed_blocks`, with a manifest that is edited to what a kill leaves.
