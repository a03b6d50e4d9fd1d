# The metrics port had no connection limit and no timeout

**Found by** an independent code review.

**Symptom.** 1,044 connections with unfinished headers took a validator from 17 to 320 MiB and used all its descriptors, so it evicted its peers.

**Cause.** `axum::serve` sets no timer and no connection limit, and buffers about 400 KB for each connection.

**Fix.** The port keeps 32 connections, each for one request, 10 s and 16 KiB of headers. At the limit it closes the oldest, because refusing
the newest would let idle connections fail every readiness probe.

**Cost.** A scraper connects again for each request.

**Test.** `the_metrics_port_closes_idle_connections_and_answers_beside_them` fails without the fix.
