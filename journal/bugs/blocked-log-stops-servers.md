# A log that nobody read stopped the gateway and blocked SIGTERM

**Found by** an independent test of operating conditions.

**Symptom.** With a full pipe on standard error, the gateway answered no request, and neither it nor a validator ended on SIGTERM.

**Cause.** Log lines were written on the async threads, also just before the shutdown.

**Fix.** In a validator or gateway, one thread writes the log, from a queue of 1 MiB. Further lines are dropped, and their number is logged later. A caller waits up to 20 ms for
its line, so that an abort does not lose it; after one such timeout nobody waits for 10 s. The exit waits up to 2 s. Other commands still write directly, since a pager may pause their output.

**Cost.** One thread, and lost lines while the consumer is stalled.

**Tests.** `a_log_that_nobody_reads_blocks_neither_requests_nor_a_signal`.
