# One round trip for a fragment on a distant link

## Problem

A proposal is about 16.1 KB: 12 segments at MTU 1500. TCP's initial window is 10, and Linux returns to
it after an idle retransmission timeout. An app posts once a second, so under CUBIC a block took 401 ms
on a 200 ms link. T3 allows the quorum RTT plus 50 ms, and users must not need a sysctl.

## Method

`experiments/tcp-idle-restart/delay_link.py` joins two network namespaces through a delaying relay,
with no bandwidth limit. `compare_options.py` runs 6 clients an option. Each sends 34 requests, one a
second, and a 230 B one-way frame after each response. Linux 7.3, a machine shared with builds, one run
for each column.

## Options

Latency in ms, without the first four requests.

| Option | RTT 100, p50 | RTT 200, p50 | RTT 230, p50 | RTT 200, 1% loss each way, p50 / p67 / p80 | First request, RTT 200 |
|---|---|---|---|---|---|
| CUBIC | 201 | 401 | 231 | 401 / 402 / 402 | 401 |
| CUBIC, an empty frame every 250 ms | 101 | 201 | 231 | 203 / 401 / 402 | 401 |
| CUBIC, half on each of two connections | 101 | 201 | 231 | 201 / 401 / 402 | 201 |
| BBR | 130 | 258 | 297 | 258 / 264 / 417 | 401 |
| BBR, 128 KiB of padding at connect | 108 | 215 | 247 | 215 / 216 / 401 | 217 |
| BBR, restarted before a request | 110 | 218 | 251 | 218 / 218 / 220 | 401 |

A certificate needs 67 of 100 votes, so p67 to p80 of one link matter more than its p99. Under loss, p99
was above 800 ms for every option.

- **Plain BBR** keeps its window but paces at 2.89 times the measured delivery rate. With 12 segments a
  round trip, that adds 0.29 RTT and misses T3 from an RTT of 170 ms.
- **Restarting BBR** (set the socket to Reno and back) recomputes the pacing rate as 2.89 windows a
  round trip. The window is larger than a fragment by then, so the cost falls to 0.09 RTT.
- **Keeping CUBIC warm** is exact without loss. A loss shrinks the window below a fragment, and the
  following requests pay two round trips as well.
- **Two connections** have the same weakness, double the descriptors, and need reassembly and a second
  authentication.
- **Large padding** is 12.8 MB for 100 validators at each start, and a request waits behind it.

Wrong guesses:

- We expected window validation to shrink a warm CUBIC window to 10 segments between blocks. It did not
  at 60 to 230 ms.
- We expected plain CUBIC to be worst at 230 ms. It took one round trip there, probably because the
  one-way frame splits the idle second into parts too short to halve the window twice.
- We first replaced BBR by CUBIC below 10 ms, to avoid pacing. That saved no CPU time on loopback, and
  raised p50 from 2.4 to 4.4 ms at RTT 1 ms, and from 8.6 to 12.8 ms at RTT 5 ms.

## Choice

Every socket uses BBR. From an RTT of 10 ms it restarts BBR before a large write, only if nothing is in
flight and the pacing rate is below 256 KiB a round trip, so bulk transfers are left alone. After its
first authentication an app sends 12 KiB of padding there, which fits in the initial window and doubles
it. Many systems do not permit BBR to an unprivileged process, and then the client keeps the window warm
instead.

The product, through the same relay with 20 connections (`examples/measure_transport.rs`, patched to add
a credential and to force each strategy), p50 / p99 in ms:

| Strategy | RTT 60 | RTT 100 | RTT 230 | First request, RTT 200 |
|---|---|---|---|---|
| BBR restarted | 68 / 69 | 112 / 113 | 254 / 254 | 233 |
| Kept warm | 62 / 64 | 102 / 105 | 232 / 233 | 402 |

With 1% loss each way at RTT 230, restarted BBR gave 254 ms up to p80, and 916 ms at p99. Keeping warm
roughly doubled the client's CPU time a block. Padding did not help its first request, even with empty
frames from the padding on, so it sends none.

With all 20 connections on 10 Mbit/s at RTT 100, both strategies gave a p50 of 115 ms. At 1 Mbit/s, 2.6
times overloaded and with 0.5 s of queue, every request completed and no connection was closed.

## The remaining 0.09 round trips

In five regions the p99 was the quorum RTT plus 42 to 55 ms, and pacing accounted for 11 to 21 ms of that. Two more options,
in one run for each column, on a machine shared with builds:

| Option | RTT 100, p50 | RTT 200, p50 | RTT 230, p50 | RTT 200, 1% loss, p50 / p67 / p80 | First request, RTT 200 |
|---|---|---|---|---|---|
| BBR restarted | 109 | 218 | 251 | 218 / 218 / 219 | 401 |
| ... and switched to Reno for a push after each write | 109 | 218 | 250 | 218 / 218 / 218 | 401 |
| ... after 12, 24, 48 and 48 KiB of padding, a second apart | 105 | 209 | 241 | 210 / 218 / 218 | 210 |

- **Wrong guess:** that leaving BBR ends a socket's pacing. The latency did not change, so Linux evidently keeps pacing a socket that has used BBR.
- **Padding in stages** was adopted. With one fragment a second BBR's window settles near 45 segments, but it keeps a larger one that it has
  once used. Each stage fits in the window that the earlier ones left. It costs 132 KiB once on each distant connection, and a request that
  arrives during a stage waits for up to a third of a round trip. A loss takes the gain away until the next connection.

## Parameters of the implementation

A fragment of a 512 KiB block is a little larger than TCP's initial window, which would cost a second
round trip after every idle second. Each socket therefore switches to BBR, which paces a fragment by
the size of its window. The padding was [removed](bugs/padding-sustains-link-collapse.md) after 0.3.0, because it
fed a collapse of narrow links. Where the kernel does not
permit BBR and the round-trip time is 10 ms or more, the client sends an empty one-way frame a few times
a second while it is posting. Neither needs a system setting. BBR does better on a link that loses
packets; an administrator permits it by listing it in `net.ipv4.tcp_allowed_congestion_control`. The
measurements are in [the journal](tcp-idle-restart.md).
