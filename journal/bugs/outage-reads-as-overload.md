# An outage was reported as an overload

**Found by** an independent check of the promises. Just after an outage, a gateway refused new writes with 429. During one, the calls behind the first got `Overloaded`.

**Cause.** The latencies of the writes that spanned the outage entered the estimate by which a writer refuses calls. A full window gave one error, whatever had filled it.

**Fix.** A latency of over eight times the previous one does not enter the estimate. If no write of the client has got a quorum for half of the timeout, a waiting call gets `Timeout`, which is 503 at a gateway.

**Cost.** A queue that grows suddenly is judged one write later. A client whose only writes queue for half of its timeout also reports `Timeout`.

**Tests.** `a_latency_that_spans_an_outage_does_not_enter_the_estimate` and `calls_that_wait_in_an_outage_do_not_report_an_overload`.
`a_call_whose_block_a_takeover_has_taken_is_not_overloaded` now tells the sent call from the unsent one by the stage of their `Timeout`.
