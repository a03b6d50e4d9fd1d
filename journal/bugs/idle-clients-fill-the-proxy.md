# Idle clients took all connections of the shipped proxy

**Found by** an independent test of the gateway, before the HAProxy configuration was released.

**Symptom.** Three addresses opened 15,000 idle connections to a proxy with 20,000 descriptors, and an app's write waited for 10.3 s.

**Cause.** HAProxy stops accepting at its limit, and the configuration had no limit for each address.

**Fix.** An address, or an IPv6 /64, may hold as many connections as remain free of `CERTDA_MAX_CONNECTIONS`. With that set to 9,000, the slowest write took 1.1 s on a saturated machine (one run each).
A fixed limit for each address was rejected, because it refuses the users of one NAT address while the proxy has room.

**Cost.** One address gets at most half of the connections, which is 50,000 by default. HAProxy's rules cannot read its own limit, so an operator with fewer than 210,000 descriptors must lower the value.

**Remaining limit.** Addresses that arrive one after another each take half of the rest, so about 17 of them fill the proxy.

**Test.** `check_idle_clients` in `scripts/check-haproxy`.
