# A download that reached a hung gateway waited for 3 minutes

**Found by** an independent test of the gateway, before the HAProxy configuration was released.

**Symptom.** A read of a block that reached a paused gateway before the proxy disabled it waited for `timeout server`.

**Cause.** The proxy closed no download, because a gateway that shuts down fails the same check and still finishes its downloads.

**Fix.** A second check fails only on a timeout, and closes the gateway's downloads within 10 s. HAProxy counts a refused connection as a failed check, so this one passes through a relay in the same process, which turns a refusal into a response.
New downloads still prefer a ready gateway.

A shorter `timeout server` was rejected, because it also ends a range that waits for memory. The relay first had an abstract socket, but HAProxy 2.6.12 then crashed at a reload with `-sf`.

**Cost.** The proxy needs a loopback port, and sends each gateway one more request a second.

**Remaining limit.** A gateway that hangs during its shutdown refuses connections, so its downloads still wait for the timeout or for its end.

**Tests.** `check_downloads_from_a_hung_gateway` and `check_download_during_a_shutdown` in `scripts/check-haproxy`.
