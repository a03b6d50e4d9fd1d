# Anonymous readers took every connection of a gateway

**Found by** the [flood tests](../flood-tests.md). An app's new connection got no answer for over 40 s.

**Cause.** A stream or a waiting read was never closed, and every other connection was spared for 1 s. The listen backlog is served in order, so an app waited behind the readers' new connections.

**Fix.** A request's class is known only after its connection is accepted, so the gateway must always be able to accept.

- Reads get seven eighths of the connections, less those of writes. A further read is refused at once, or replaces one of the address with the most. When writes grow, reads are closed.
  Addresses share the lower limits on streams, waits and large request heads in the same way, so an app can still follow its chain.
- Idle connections that have never had a successful write are closed before an app's, and after 50 ms once they have exceeded a 32nd of the limit for a second.
  Without that second, an app that opened 200 connections before it wrote to them lost some, which `a_gateway_serves_more_apps_than_it_has_descriptors` showed.
- `/health`, `/ready` and `/metrics` are exempt, so a flood fails no health check.

With `scripts/check-floods` on a busy machine, an app's slowest write on a new connection then took 1.1 s beside streams, heads and slow downloads, and under 1 s beside idle connections, unread refusals or slow uploads.

**Cost.** At the limit, a stream or a download can be closed. A client that needs over 50 ms to send its headers can be closed during a flood.

**Tests.** `waiting_reads_on_every_connection_delay_no_new_one`, `writes_take_the_connections_of_waiting_reads`, `the_followers_of_one_address_*`, and the unit tests of `connection_shares` and `idle_connections`.
