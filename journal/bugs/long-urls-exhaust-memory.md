# Long URLs took a gateway past its memory limit

**Found by** an independent test of the gateway.

**Symptom.** 4,000 connections that pipelined reads with URLs of 60 kB took 914 MiB, against `--max-memory 640MiB`.

**Cause.** A connection is charged 96 KiB. A waiting request also keeps a second buffer and several copies of its URL.

**Fix.** At most 64 reads and 64 writes with a head above 8 KiB are in progress; others get 429. Each closes its connection. The same script then peaked at 158 MiB.
A limit on the URL was rejected: a long, unparsable commitment must still get its verdict.

**Cost.** A client with such headers opens a connection for each request.

**Tests.** `few_requests_with_a_large_head_are_in_progress_at_once`.
