# Cancelled app listings stopped a gateway's writes

**Found by** an independent test of the gateway.

**Symptom.** With 300 apps on 2 cores, 50 requests a second for `/v1/apps?limit=1000`, each closed after 35 ms, gave every write 503.

**Cause.** The handler held the permit, and the job that verifies the heads outlived it. The jobs accumulated in the queue that also encodes blobs
and verifies votes. Lookups and waits for a state had the same mistake.

**Fix.** `Reader::with_permit` gives the permit to every job of the read. The jobs run in `JobClass::AnonymousCompute`, which has its own queue and a lower priority.
`JobClass::Background` was rejected, because a writer verifies its fullest certificate there before it submits it.

**Cost.** Up to one more thread for each core. On a busy machine reads get about a third of the CPU weight of writes.

**Tests.** `a_disconnect_does_not_free_the_permit_of_a_queued_listing_or_lookup`, `reads_use_neither_the_connections_nor_the_threads_of_writes`.
