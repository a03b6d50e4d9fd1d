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

The 31 validators certified 5,440 blocks against 2,802, with 6 completions. Peers' frames were still 2.0% of the received bytes. In the run before, only 15% of one validator's
bytes from peers were logged as decoded requests, so the rest may be padding that keeps TCP's window open. That is not verified, and it is part of all three percentages.
