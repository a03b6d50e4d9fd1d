# A stream that began in an outage lost states when it reconnected

**Found by** an independent test of the [fix for `EventSource`](outage-closes-event-source.md).

**Symptom.** A stream of one app got status 200 in an outage, and its gateway was killed before the outage ended. The client reconnected to another gateway after the next write, and never got that state.

**Cause.** The response had no id until a quorum answered, so the reconnection was a new stream from the present.

**Fix.** Such a response begins with an id from the gateway's own clock. For chosen apps it holds [a time in place of a sequence](one-app-delays-start-of-stream.md). An id from the validators' time replaces it.

**Cost.** A client that reconnects before that depends on the gateway's clock. If it is ahead, the states of that interval can still be missing, and if it is behind, more are repeated.

**Test.** `a_stream_that_starts_and_ends_in_an_outage_resumes_with_every_later_state`.
