# An independent test with floods and slow peers

## Method

A model that wrote none of the code read the scheduler, the memory pool, the connection table and the gateway's admission, and then wrote `scripts/check-floods`.

- Seven validators and a gateway share four cores, with their data in memory. The gateway has a limit of 1,024 connections, and each validator one of 512, so that a few thousand connections exceed them.
- Three honest apps write 128 KiB up to five times a second: through one kept HTTP connection, through a new one for each block, and through the SDK.
  Three honest readers use a new connection for each head or block, and compare it with the acknowledged writes. Every failure counts, even if a retry succeeds.
- The floods come from other cores, and those over HTTP from 16 loopback addresses.

Other work kept the machine's load average between 45 and 140, on these four cores too. So the figures show stalls and refusals, and are no benchmark.
The HTTP clients wait for each response before their next request, so the tables give the slowest request and no percentile.

## One load at a time

Each load ran for 15 s, once before and once after the two fixes below. No honest request failed or returned wrong data. Each cell is the worse of the two runs.

| Load | Slowest SDK write, ms | Kept connection | New connection | Peak MiB of the gateway, and of a validator |
|---|---|---|---|---|
| None | 53 | 100 | 107 | 47, 34 |
| An app keeps 64 blocks in flight through the gateway, and gets its quota | 42 | 86 | 77 | 109, 40 |
| An app posts blobs on 600 connections, with their states in the second run | 102 | 372 | 346 | 180, 46 |
| An app sends the validators 10 times its quota in bytes, requests or forged certificates | 60 | 55 | 113 | 109, 89 |
| 2,048 connections read blocks, heads, absent heads or range proofs | 87 | 417 | 3,539 | 209, 61 |
| 2,048 connections open event streams, or stay idle | 46 | 114 | 1,721 | 180, 62 |
| 2,048 connections download ranges slowly | 80 | 148 | 5,727 | 409, 95 |
| 2,048 connections of an app upload a byte a second | 41 | 78 | 748 | 277, 94 |
| 2,048 connections read none of their refusals | 79 | 884 | 1,951 | 149, 92 |
| Read floods and slow readers at the validators | 758 | 792 | 743 | 81, 469 |
| 1,500 half-sent frames at each validator, or 500 handshakes a second | 1,223 | 1,014 | 1,344 | 81, 317 |
| Two validators are slow or silent, or flood repair | 30 | 124 | 132 | 79, 101 |

A peak includes what the allocator had kept from earlier loads.

## Loads together

| Load, for 45 s | SDK | Kept connection | New connection |
|---|---|---|---|
| The three loads of apps at the gateway | 42 ms | 296 ms | 1.1 s |
| Streams, slow ranges and heads, on 6,144 connections | 278 ms | 519 ms | **No answer within 40 s** |
| Streams and slow ranges, on 20,288 connections, with a limit of 16,384 | 35 ms | 1.3 s | 5.1 s |
| All loads, with two slow validators or two that flood repair | 5.7 s | 3.5 s | **No answer within 40 s**, and 429 for the head that the flood reads |
| The same, with the anonymous HTTP loads on a second gateway without apps | 10.9 s | 7.2 s | Writes 7.2 s, reads 29 s, and no failure |

With all loads, each HTTP load has a fifth of its connections. Two runs of 15 s took up to 4.5 s, 7.9 s and 17.6 s, and one had that 429.
The four cores were saturated, and no validator exceeded 487 MiB. No write through the SDK or a kept connection failed during any load.
A kept connection that is idle for 1 s is closed at the limit, as documented, and its app then needs a new one.
In the phase after each of these, the median was back at 4 to 12 ms and no request failed. The slowest took 1 s, just after a flood.

## Findings

| Finding | Cause | Result |
|---|---|---|
| Anonymous clients stopped every new connection to the gateway for 26 s | A closing connection could abandon only the response to a read. Pipelined requests such as `POST /health` left a refusal unread instead, for the client timeout | Fixed: any response may be abandoned. The same 45 s then took at most 2 s. `unread_refusals_on_every_connection_*` |
| With all loads, a validator could not open a segment, and 77 reads got `storage_failed` | An evicted connection closes when its task runs. On saturated cores the accept loop ran ahead, and took the 512 descriptors that were reserved for files | Fixed: at most 64 evicted connections are open. No later run logged an error. `evicted_connections_do_not_take_*` |
| Waiting reads delay every new connection to the gateway | Streams may take three quarters of the connections. A read that waits for a budget keeps one of the rest for 5 s or more, and is never closed. The listen backlog is served in order, and beyond its 4,096 entries the kernel drops connections | [Fixed later](bugs/readers-take-gateway-connections.md) |
| A flood of one app's head can get other readers of that head refused | The shares of lookups are by app and state, and not by client address. It needed validators that were saturated too | [Fixed later](bugs/lookup-flood-refuses-other-readers.md) |

Closing waiting reads for a new connection was considered, and not built at that time. Each connection is still spared for 1 s, so by calculation that divides the delay by about five, and does not bound it.
A bound needs a limit for each address, which a proxy has.

Not tested: a disk, separate machines, more than seven validators, and floods from hundreds of addresses.
