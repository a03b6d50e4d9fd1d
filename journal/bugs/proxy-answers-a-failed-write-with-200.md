# The shipped proxy answered a failed write with 200, and delayed every event

**Found by** an independent test of the gateway, before the HAProxy configuration was released.

**Symptoms.** While no gateway was reachable, a write or a read of a block with `Accept: application/json, text/event-stream` got status 200 and an error as its body.
Events also arrived about 200 ms later through the proxy than directly.

**Causes.** The rule that keeps an `EventSource` reconnecting looked only at `Accept`. HAProxy sends an unfinished response with `MSG_MORE`, so the kernel holds each event for 200 ms.

**Fix.** The rule applies only to `GET /v1/events`. With `option http-no-delay`, the median delay of an event fell from 192 ms to 3 ms.

**Cost.** A download can take more packets.

**Tests.** `check_outages` and `check_reads_and_events` in `scripts/check-haproxy`.
