# A gateway's readers delayed or stopped its writes

**Found by** an independent test of the gateway.

**Symptom.** A client without a token sent 2,000 blob reads a second and closed each connection after 20 ms. Every app's writes got 503, until 43 s
after it stopped. In plain use, three downloads of 64 MiB over 100 Mbit/s raised each write from 0.1 s to 8 to 11 s.

**Cause.** Reads and proposals shared one connection to each validator. A disconnect freed the read's budget but not its requests, so their number
had no bound, and proposals queued behind them.

**Fix.** Reads have their own connections, without credentials. Each carries at most 512 unanswered requests, abandoned ones included; a further request
waits unsent, and disappears with its read. The limit is for each validator. Keeping the read's budget until every request is answered was rejected:
one silent validator would then hold the budget of all reads.

**Cost.** A second connection and descriptor for each validator, and 256 KiB for each in the memory total. A read no longer flushes the writer's deferred
certificate, so it can wait up to 50 ms for the last state of a burst.

**Tests.** `reads_use_neither_the_connections_nor_the_threads_of_writes`, `abandoned_calls_count_against_a_bounded_pool_until_they_are_answered`.
