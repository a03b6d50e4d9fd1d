# One client could disable every gateway behind the shipped proxy

**Found by** independent tests of the clients and of the code's assumptions.

**Symptoms.** Behind the shipped nginx configuration:

- A stream of 48 apps, or refused writes, made nginx answer 502 to everyone for 10 s. A rolling restart did so for 6 s.
- Apps stayed for good on a gateway that hung or had lost its quorum.
- A stream of 100 apps got 414, and two spellings of one app id could reach different gateways.
- An HTTP/1.0 body without a length, and a wrong checksum trailer, got 200.

**Causes.** Open-source nginx has no active health check. It infers failures from requests, so a client can cause one, while a hung gateway causes none.
The gateway also closed a connection after a response that left a body unread, without `Connection: close`, and discarded the rest of that body for only 2 s.

**Fix.** `deploy/haproxy` replaces `deploy/nginx`. Only `/ready` disables a gateway, and that closes its writes and streams, but not its downloads, which a gateway finishes at a shutdown.
While no gateway is ready, requests go to any that is reachable. The gateway announces the close, and discards a body for as long as it arrives at the minimum rate.
`max_fails=0` was rejected: it stops the false failures, and leaves the real ones undetected.

**Cost.** The proxy has no cache, so only the gateways' own caches remain. A refused write with a body always needs a new connection.

**Tests.** `scripts/check-haproxy`, which CI runs, `only_a_response_that_leaves_a_body_unread_closes_its_connection` and `a_client_that_sends_its_whole_body_slowly_gets_the_refusal`.
