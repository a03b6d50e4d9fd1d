# Why overload fed itself

All runs are single ones on a busy machine (load average 25 to 80 on 32 cores), with data in memory and one client for each app.

## The collapse was in the writers

7 validators shared one core, which certifies about 410 two-call blocks of 45 KiB a second. 600 apps offered 2,400 a second for 16 s, with a timeout of 10 s.
The writer had its first congestion window. Rows marked † ran for 20 s.

| Writer | Certified | Timed out after starting | Bytes received for each certified one |
|---|---|---|---|
| Unchanged † | 299 | 6,065 | 70 |
| A call starts within a quarter of its timeout, and only with twice the time that it needs † | 680 | 6,793 | 29 |
| A tenth of the initial window | 2,656 | 4,619 | 7.0 |
| A tenth of the initial window, and a target latency of at most a twelfth of the timeout | 6,116 | 1,654 | 3.2 |
| A tenth of the initial window, and the second row's margins | 6,832 | 0 | 2.55 |
| Those margins, that target, a base latency that never rises, and repeats after 12 s | 6,528 | 0 | 2.55 |

Peers' requests were under 1% of the received bytes in each row. The waste was uploads whose later steps timed out. A queue of calls that starts each one
when its time just suffices makes every block marginal, and a client that takes the others' queue for the path's latency grows its window.

## So a validator refuses no write for load

| Option | Outcome |
|---|---|
| Refuse uploads by their age | Not built. In a standing queue all requests are near the limit, so each validator would refuse different ones |
| Refuse by a hash of the app | Gained nothing [earlier](overload.md). A refused upload has already crossed the network and TLS, and is sent again |
| Queue uploads behind later steps, at the frame | Not built. A connection is one stream, so the later steps would wait behind the queued upload |
| The same, after reading them | Not built. By Little's law it gives the latency that one block in flight for each client gives, and a state could overtake its own upload |
| **Back pressure, with later steps exempt from the backlog's memory** | Chosen ([memory-pool.md](memory-pool.md)) |

Its limit: every client keeps one block in flight, so goodput falls once the clients outnumber the blocks that the network certifies within a timeout, or sooner.
With 2,000 apps on that one core, 1,090 blocks were certified in a run of 30 s. The profile was flat, and led by each app's first round and key table.

## Completions

31 validators without IFMA shared two cores. 200 apps offered 400 two-call blocks of 160 KiB a second for 40 s. 3,841 writes timed out, validators completed 441,
and peers' requests were 4.6% of the received bytes. With writers that abandoned 842, and the first change below, they completed 201, for 2.7%.

- **The write lag took a steady delay for a slow clock.** It subtracts the least age of an app's certificates, up to `clock_allowance`, so an overload from the
  start extended no timeout. It now also counts how long the validator's own vote has waited, beyond 1.5 s.
- **A longer timeout does not lower the rate** at which abandoned writes are completed, and only delays the first. While the extension is 10 s or more,
  all validators together now examine one overdue vote a second. Votes that a recovering peer awaits are exempt, and an app's limit of overdue votes still applies.
  In the simulation, 100 abandoned uploads were all completed within a backlog before; now one is every 2 s, and the rest follow its end.

## With these changes and the writer's later margins

The first setup, with runs of 12 to 30 s. The load average reached 340 in the later runs, so they understate the result.

| Blocks a second, by offered load | About the capacity | 2x | 10x |
|---|---|---|---|
| `post_block` | 592 | Not run | 365 |
| Two calls | 396 | 402 | 144 |

At 2,400 a second for 20 s, 14,963 and 11,274 blocks were certified, against 299 two-call blocks before. **At 10x the goodput still falls below 90%.**
Tens of thousands of calls then timed out, and we did not separate the load generator's own saturation from the writers'. Peers' bytes were under 0.4% in all of these runs.

The 31 validators certified 5,440 blocks against 2,802, with 6 completions. Peers' frames were still 2.0% of the received bytes.

## What the peers' bytes were

We suspected the padding that keeps TCP's window open, because only 15% of those bytes were logged as requests. That was wrong: only apps send it, and the
counter includes the responses to a validator's own requests. A temporary log of every message between the 31 validators showed them.
These are single runs at a load average of 100 to 330, so the goodput is far below the runs above.

| The load starts | Received from clients, MB | From peers, MB | Share | Mostly |
|---|---|---|---|---|
| With the validators, for 30 s | 969 | 247 | 26% | The [full pass](background-work.md), 40 s after the start: 22 MB of summaries, and downloads of about 200 KB of states from each peer |
| After the full pass, for 40 s | 1,140 | 2.6 | 0.23% | 56 completions, and polls |

The second run certified only 405 blocks and abandoned 3,489, so its 2.6 MB are 1.4% of the certified fragments' bytes. Both runs ended with the load, before most abandoned writes were completed.

In the full pass, only a later certificate covers a peer's lock or confirmed intent. An abandoned write gets none for a long time, so a validator downloads that app's state from every peer,
even if it has the same one. The summaries cost 23 KB from each peer with 200 apps, once for each start, which alone was 2.2% of the first run.

**A fix that was reverted.** A summary got a hash of the head, the locks and the confirmed intents, and an equal state covered it. That removed the download in a test, and the simulation passed.

| The load starts with the validators, in this order | Without | With | Without | With |
|---|---|---|---|---|
| From peers, MB | 247 | 78 | 144 | 140 |
| Certified blocks | 1,190 | 70 | 1,296 | 137 |

At a load average of 100 to 370 the lower goodput may be noise. But each poll for coverage hashed the validator's own state again, for each peer and app, under the lock of all apps.
A second attempt should compare the hashes only once, when a summary arrives, and be measured on an idle machine.

**The second attempt, which was kept,** never hashes the validator's own state. A summary of an app with a lock or a confirmed intent has a hash of the peer's state. The pass records the
hashes of the states that it has downloaded and merged, and skips an equal one at every later peer, which is the same as if that peer had answered earlier. That also works when the own state
differs from all peers' states, as it does after a merge. Each distinct state is thus downloaded once instead of from up to `n - 1` peers, for up to 16 states of an app. A peer hashes at most about 2,048
locks and intents for a page. `the_background_pass_downloads_an_abandoned_write_once_and_each_other_state_again` counts the downloads. The overload above was not run again, and the summaries still cost what they did, plus 32 bytes for each such app.
