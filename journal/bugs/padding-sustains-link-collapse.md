# Connection padding kept an uplink collapsed

**Found by** an independent test of the limits. 100 apps with a `Client` each used half of a 50 Mbit/s uplink, which dropped everything for 12 s.
Afterwards the link stayed full, and at most 5% of the writes succeeded, for two minutes.

**Cause.** Reconnections queued in the router, so their handshakes took over 10 ms and the validators counted as distant. Each such connection sent 132 KiB of padding to enlarge
BBR's window, outside the writer's congestion window. The losses made connections time out, and each reconnection sent the padding again.

**Fix.** The padding is removed. Sending it only on a link's first connection was rejected: many apps that start together would still send nine fragments' worth to every validator.

**Cost.** BBR paces a fragment over a longer time. Ten apps posted fragments of 15 KB to four separate validators, over a round trip of 200 ms with an MTU of 1,500 bytes.
In three runs each, in turn, the median write took 426 ms, against 414 to 415 with padding. An app's first write took 442 ms, against 416.

**Test.** `a_new_connection_to_a_distant_validator_carries_only_its_requests`, in a network namespace. The independent test's script passes too.
