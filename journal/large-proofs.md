# Certifying a large proof of an invalid encoding

## Problem

The repairer uploaded the whole proof with its timestamp, 128 MiB at a time, and needed a quorum within one vote
window. A silent voter held one of those uploads for 10 s, so `f` of them failed every attempt at a large proof.
A review found this by calculation, and the first row below confirms it.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Upload the whole proof first, and ask for votes afterwards | A queued frame cannot be withdrawn, so 33 slow readers pin 33 copies of 64 MiB on the repairer, or hold its upload slots. The frame also blocks the link's other requests |
| Push the proof one fragment at a time | The voter must assemble it under a budget, in state that the sender drives |
| Disperse the proof's blob, and let voters read it | Spreads the uploads, but validators would store unchecked fragments in an app's name, and their repair is that app's debt |
| Let each voter find its own proof | Different choices of `k` fragments are different blobs, so the votes would not add up |
| **Voters download the proof from the repairer** | Chosen |

The repairer holds one copy, and its responses count against each peer's own budget, so a slow voter delays nobody.
The voter decides when it has memory for a download. No peer sends a frame above the size of a fragment list,
which removed the pool of large peer frames.

Three further limits were on the path:

- The attempt held one of the repairer's two batches. It is now a background task.
- The requester moves on after 1 s, and each further repairer proposed its own proof. Now a repairer that has seen
  a proposal waits, for a bounded time, since the proposer may be faulty.
- A peer may start one large proof a minute. That now limits downloads only, and not repeated proposals.

A voter remembers one verified proof for each proposer, in memory, so a faulty proposer evicts only its own. Its
fragment is on disk, and each vote waits for the sync of a promise at its timestamp (S2).

## Measured

Release builds on loopback, one run each, on a shared machine with a load average of 17 to 25. The 31 validators had
8 cores. Validator 0 is down while `certda-testkit dishonest-app --behavior inconsistent-fragments --size 64MiB`
runs. Then `certda localnet pause` stops `f` others, and validator 0 starts.

| Version | Validators, paused | Certificate, from that start | Received from peers, median and most | Peak resident memory, median and most |
|---|---|---|---|---|
| Upload with the timestamp | 31, 10 | none in 90 s | 448 and 1,018 MiB | 291 and 506 MiB |
| Download | 31, 10 | 7.8 s | 64 and 128 MiB | 288 and 524 MiB |
| Download | 100, 33 | 9.6 s | 64 and 129 MiB | 279 and 505 MiB |

In virtual time, `a_large_proof_is_certified_while_f_validators_are_silent` fails on the first version.
A download that outlasts the vote window is tested only in virtual time. No run had a slow link.

## Still open

Faulty proposers can hold the voters' 512 MiB: eight downloads of 34 lists, at 60 s each. Waiters are served in order, so by
calculation 33 of them delay an honest proof above 4 MiB by up to five turns of 34 minutes. A shorter timeout would
fail honest repairers on slow links, and a budget for each peer would take 2.1 GiB.
