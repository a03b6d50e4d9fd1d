# Interchangeable gateways

## The problem

A gateway owned its apps' write-ahead logs. That gave it a lock and three descriptors for each app, a task that finished pending blocks, and a
second copy of the writer's ordering to hand out memory. Independent tests of `3396b40` found what followed from this:

- 350 apps under a limit of 1,024 descriptors stopped all apps, and a token file that failed with `EMFILE` gave 401.
- After a burst, requests for later sequences held all connections, and their predecessors could not connect.
- A write through a running standby took 4.1 s.
- `--token-file` was read once, and an app without a token file was open if the gateway started during its copy.

## Decisions

**Only a write takes a round.** The synchronization at the start and after each failure is gone: two gateways would preempt each other without any
request. An app that needs its next sequence calls the new route `synchronize`. A request's headers are checked before it waits, so a refused one takes no round.

**One ordering.** A block waits in `Writer::wait_for_turn`, and only then gets memory and is read. The cost is that one app's bodies are read one after
another. The first version failed that wait after 2 s even while the predecessor was uploading. The existing test missed that, because its other requests
kept restarting the timer. The first fix moved the expiry forward for ever, which kept the real gaps of other calls from expiring. Now such a call has no gap expiry.

The crate went from 5,935 to 5,497 lines, with `/ready`, `synchronize`, token rotation and the limit below included.

**Waiting writes get half of the connections.** At the limit, the app with the most loses its highest sequence. Refusing the newest instead would
give the connections to the sequences that are furthest from their turn; that was not built. In the measurement, 300 apps with windows of 64 produce
30 blocks of 4 KiB a second for 20 s, and then one. So 19,200 requests compete for 4,096 connections, and each refused one reconnects after 1 s.
There are 4 validators and one run each, on 32 cores that other jobs also used.

| Build | Load average | Blocks a second after the burst | `sequence_gap` | Backlog |
|---|---|---|---|---|
| `3396b40` | 40 | 29 | 71,068 | Grows |
| This one | 40 | 687 | 8 | Shrinks |
| This one without the limit, test profile | 75 to 100 | 52 | 93,002 | Grows |
| This one, test profile | About 100 | 187 | 7,550 | Grows |

With a burst of 10 blocks a second, the backlog was gone 10 s after the burst. The last row shows what remains: on a starved machine the rate
stays below the 300 that the apps produce, probably because the refused requests fill the listen backlog. Only enough connections avoid that.

**A token file has five states,** and only `none` opens an app. A missing one used to count as `none` if it was missing since the start, for
directories of early releases; that cannot be told from a copy in progress, so those directories need an upgrade step. After an I/O error, the
gateway could keep the last token. But a rotation to a file with wrong permissions would then leave the revoked token valid, so it answers 503.

**`/ready` counts answers on the write connections.** Anonymous readers can fill the read connections, and must not be able to eject a gateway.
The status snapshot was not reused, since it verifies every app's head.

## A write through the other gateway

`cargo bench -p certda --bench gateway -- --only takeover --apps 1 --validators N --pause-ms P` changes the gateway 100 times, with blocks of 512 KiB.
All processes shared 32 cores with other jobs, at a load average of 25 to 100. The 100 validators had their data on tmpfs.

| Validators | Pause | Runs | Other gateway: p50, p99 ms | Same gateway: p50, p99 ms |
|---|---|---|---|---|
| 4 | 50 ms | 3 | 16 to 17, 22 to 28 | 4.8, 10 to 15 |
| 100 | 1 s | 1 | 22, 60 | 9.6, 20 |
| 100 | 50 ms | 3 | 93 to 100, 131 to 144 | 9 to 36, 41 to 48 |

The last row misses the target of 100 ms. The likely cause, which was not profiled, is that the validators have not yet stored the previous
certificate, so the takeover certifies that block again.

## Parameters of the implementation

A request that has reached one gateway adds no state once another has taken the app over: it gets 503 `preempted`. If the request's gateway takes the app back within 1 s of the arrival, this
relies on the two gateways' clocks: a difference between them counts as time in transit. If it does so later, the request may also be preempted by a takeover from before its arrival.
Only a gateway's first takeover of an app then relies on clocks, which must agree within 10 s.

The gateway reads a body above 1 MiB, or of unknown length, once it has the earlier blocks, and smaller ones at once, within a quarter of their budget.
A request waits up to `--timeout` for an earlier sequence that is still arriving, and half as long if that write got 408, 429, 503 or no response in the last 30 s.
So the writes behind a preempted one can get 429 after half of `--timeout`, and a client should retry its whole window at the first failure.

This HAProxy configuration balances by app id:

```text
defaults
    mode http
    timeout connect 2s
    timeout client 3m
    timeout server 3m            # above 4 x --timeout, and above the longest wait of a read

frontend certda
    bind 127.0.0.1:3100
    default_backend gateways

backend gateways
    balance uri depth 3 path-only    # /v1/apps/{app_id}
    hash-type consistent
    option redispatch
    option httpchk GET /ready
    server first 10.0.0.1:3100 check
    server second 10.0.0.2:3100 check
```
