# Every bucket and budget of a validator, and why they stay apart

## Problem

The plan was one memory pool for clients, peers, repair, completions and proofs, and one cost account for each owner, for a calculated bound of 2 GiB.
Clients' buffers [share a pool](memory-pool.md). **Nothing else was merged, and the bound is unchanged.** The tables list what is left.
The tests were matched to the limits by their names and by reading, not by disabling each limit. "None" means that we found no test of that limit alone.

## Rates

| Owner | Bucket | The abuse that it stops | Test | What a merge would lose |
|---|---|---|---|---|
| App | `bytes`, `proposals` | Writes above the quota | `an_app_above_its_quota_gets_its_quota_from_slow_validators` | They are the quota. The scheduler has shares and no cap, so an idle validator would store anything |
| App | `total_bytes`, `total_requests` | Spending each validator's quota on other blobs, and loads of stored fragments | `an_app_with_accomplices_gets_no_more_*`, `repeated_loads_of_a_stored_fragment_*` | They accumulate for a retention. As the quota they would allow such a burst, and without that a repair would block an honest app |
| App | `unused_bytes`, `unused_requests` | A liar that completes old uploads to put an app in debt | `a_liar_cannot_block_an_app_by_repeating_its_old_uploads` | The same, for 10 minutes |
| App | `peak_proposals` | A full bucket spent at once | `a_full_bucket_is_not_spent_at_once` | Writes do not pass the scheduler, and would need a queue on the synchronous path |
| App | `certificates` | Pairings for submitted certificates | None | In one bucket with the next, a takeover's two bursts would add up, or an app could spend the cheap requests' rate on pairings |
| App | `control_requests` | Rounds, marks and confirmations, which cost no quota | `rounds_are_limited` | In the quota, an app in debt could not finish a paid write |
| App | `wasted_requests` | Floods of refused requests | `a_shared_connection_is_slowed_only_by_its_own_refused_requests` | In the quota, each retry of an honest app would deepen its debt |
| Peer | `rate` (requests, bytes) | Floods of frames and reads | The simulation's `RepairFlood` | It delays frames. The next three refuse requests, and leave the connection readable |
| Peer | `proofs` | Stored proofs whose certificates are withheld | `a_peer_that_repeats_proofs_is_limited_and_others_are_not` | One honest proof is a debt of 60 s, which would stop that peer's repair and completions |
| Peer | `Completer::cost` | Pairings and polls for completions | None | A refill's debt would refuse the completions that it waits for |
| Peer | `Completer::reopenings` | Reopened votes, which delay recoveries | `a_liar_reopens_settled_votes_at_a_bounded_rate` | An app can use it up for an honest peer, and would then stop all that peer's completions |
| Peer | The repairer's hourly allowance | Pretending to recover | `known_issue_a_peer_that_pretends_to_recover_*` | It is a multiple of the history, not a rate |
| All | The read rate (requests, bytes, while writing) | Read floods | `admission/tests/read_floods.rs` | It is the scheduler's rate already, and three settings |
| All | The repair rate | A refill that takes the uplink | None | It is a setting |
| All | `polled_blobs` | Polls for denials after a start | None | A read would cost 100 requests to peers at the price of one |
| All | The pace of reports | False reports | `false_reports_are_paced_*` | Each costs a decoding |

## Memory

| Budget | The abuse that it stops | Test | What one pool would lose |
|---|---|---|---|
| The clients' five shares | Slow clients | `admission/tests/frames.rs`, `slow_readers_in_bounded_memory_*` | They are the pool |
| An app's large frames; a connection's frames and large responses | One owner that fills a share | `large_frames_of_many_apps_wait_*`, `unread_metadata_responses_are_bounded` | Eviction alone would close honest connections that merely send fast |
| Stored fragments | Loads by proposals without a fragment | `proposals_without_fragments_load_few_*` | Its holders already hold a frame, so waiting for the same pool could deadlock |
| Each peer's frames, and its responses | A peer that stalls | None | A request holds its frame while it waits for its response's memory |
| Proof downloads, timed and untimed | Slow proposers | `slow_proof_downloads_are_bounded_*` | The proposer decides how long they are held |
| Two queues of proofs | Proofs that never get a quorum | None | They would keep out the proof of a certified blob |
| Two repair batches, and deliveries for each recipient | A requester that stalls | `a_requester_that_ignores_forwarded_certificates_*` | A batch learns its size only from the fragments |
| One large completion | Many large abandoned uploads | None | A liar among `k` holders keeps it for 259 s for each blob of 64 MiB, and repair would wait |
| The coding lock | Decodings at once | `uploads_floods_repair_and_invalid_encodings_*` | Repair, completions, reports and proofs share it already |

## Why a pool with reserves does not reach 2 GiB

These are the [calculated terms](memory-bounds.md#every-bound-and-their-sum) for 100 validators, with each one as small as a pool could make it.

| Term | MiB |
|---|---|
| Clients, the code and the log's buffer | 1,046 |
| One large blob for repair, completions, proofs and reports together, which lets a liar delay all four | 447 |
| A reserve for each of 33 liars: one frame, one response and one response to a request of ours, of 4.4 MiB each | 436 |
| One queued fragment for each of them | 62 |
| **Sum, with no proof download, no queue of proofs, no second batch and no copy of a response** | 1,991 |

The omitted terms are over 300 MiB, and the 66 honest peers need buffers too. So reserves that liars cannot take do not fit, even at that loss of isolation.
It takes smaller units: fragments streamed in parts, and coding in stripes. Or it takes closing lagging peers as clients are closed, which slows a refill over slow links.

Uploads are no longer copied when they are decoded, so 128 MiB of the sum are gone. The sum also omits unsent deliveries, which are up to
40 MiB of blobs and four batches for each recipient, divided by `k`. We did not lower the stated bound for the one without adding the other.
