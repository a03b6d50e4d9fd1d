# A shutdown ended a waiting read with 404

**Found by** a review of the gateway's shutdown.

**Symptom.** At SIGTERM, a read with `?wait=60s` got 404 at once. A client takes that for "no state within 60 s", and does not retry.

**Cause.** A shutdown counted as the end of the wait. The quorum's denial was true only for that earlier time.

**Fix.** It gets the retryable 503 `unavailable`, without another lookup.

**Test.** `waits_take_at_most_a_quarter_of_the_connections_and_end_at_a_shutdown`, which expected the 404.
