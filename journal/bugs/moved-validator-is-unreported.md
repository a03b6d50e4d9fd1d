# A validator moved, and nobody reported that its peers had the old address

**Found by** an independent test of deployments. One validator restarted at a new address, which only its own network file had. It was `ready` and got no proposal.
With one more validator down, writes failed while `certda status` with the new file exited with 0. The write's error gave the moved validator the address of the other one.

**Causes.** A recovery needs only outbound connections, and no report covered the other direction. The error grouped its causes by their first word, and printed the first validator's details for the whole group.

**Fix.** The clock monitor already queries every peer in each round, so the direction shows without a new message:

| Observation | Report |
|---|---|
| A peer sent a request between two failed queries | A `warning` with its index and the address that was tried |
| More than f peers answered, and sent nothing for two rounds and 15 s | A `warning`, and `accepts_writes` is `false` |

The monitor first awaited each query in turn, in a new order for each round. So f liars could stretch a round by their timeouts, and the second report had to wait for 10 minutes with 100 validators.
An independent review showed that this was avoidable. The queries now overlap, so a correct peer sends one in each round whatever the liars do.
By calculation the second report comes about 35 s after a start with 4 validators, and 3.5 minutes with 100. The first takes two or three rounds, which is at most 3 minutes.
An error now prints details only with the index of the validator that they belong to.

| Option, not built | Why not |
|---|---|
| Report a `problem`, or not `ready` | An orchestrator that routes only to ready validators would keep that one unreachable for good |
| Put each validator's unreachable peers into its status | After a restart those entries are stale for as long, so the same wait is needed |
| Let validators announce signed addresses | Writers and readers would need them too, and the network file would no longer say where a process connects |

**What remains.** `accepts_writes` is `false` although a writer with the new file gets the vote. An old address in a writer's file alone shows only to that writer, and to `certda status` with its file.

A fixed order of the queries would save one round, and met the limit of a minute with 13 validators. It was not kept, since it shifts the simulation's random choices,
and `a_hidden_blob_is_completed_behind_narrow_links_and_with_slow_syncs` then took 40 s instead of 19 s: the validator with the narrow link downloaded the whole blob. That happened at 2 of 7 start times, and needs its own fix.

An independent review agrees that no single `accepts_writes` is right for two different files.

**Tests.** `known_issue_a_moved_validator_reports_within_a_minute_that_it_accepts_no_writes`, `an_unreachable_validator_is_detected_within_four_rounds_in_a_larger_network`, `a_moved_validator_counts_against_the_quorum_until_its_peers_have_its_address`, `only_a_running_peer_with_one_failed_direction_is_reported`, `silent_liars_do_not_make_a_validator_report_itself_as_unreachable`, `details_are_shown_with_their_own_validator`.
