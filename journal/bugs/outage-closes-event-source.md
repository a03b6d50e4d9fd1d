# An outage permanently closed an `EventSource`

**Found by** an independent test of the design's assumptions.

**Cause.** The gateway answered 503 if no quorum told it where to start, and 429 at its limit of followers. An `EventSource` never reconnects after a status other than 200.

**Fix.** After a failed lookup, or 5 s, the response begins with [a provisional id](stream-from-outage-has-no-id.md), and the gateway keeps looking up. The client has then seen the stream open, so it starts at the earliest date that a state from that instant can have.
Closing with only a `retry` field would have lost the states before the next connection. At the limit of followers, a request that accepts exactly `text/event-stream` gets that field, and others still get 429.

**Cost.** Such a stream can begin with up to 40 s of earlier states. A program no longer learns of an outage from this route.

**Tests.** `a_stream_that_starts_in_an_outage_gets_status_200_and_every_later_state`, and `event-source.test.ts` in Chromium.
