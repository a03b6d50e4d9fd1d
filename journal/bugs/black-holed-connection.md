# A client never replaced a connection that a proxy black-holed

**Found by** an independent test that checked client histories, with a TCP proxy between a gateway and four validators.

**Symptom.** The proxy acknowledged and discarded the bytes of one connection, and later of a second. Every write then got 503, although new connections worked.

**Cause.** The only failure detection was the kernel's, which a proxy satisfies.

**Fix.** A validator that is receiving or serving requests sends a heartbeat after 2 to 4 s of silence. A client that awaits a response, and receives no byte for 10 to 12 s,
closes the connection. Both count ciphertext, since one TLS record may take 20 s. An ALPN name negotiates heartbeats, so the wire version is unchanged, and a
connection to an older validator has no such timeout.

**Rejected.** A timeout without heartbeats cuts slow transfers and requests that wait for admission: the last two tests below failed with it. A probe from the client was not
built, because it would wait behind the same upload, which a proxy's buffer hides.

**Cost.** One timer every 2 s on each side of an active connection. A validator that is paused for over 10 s loses the connections that wait for it.

**Tests.** `a_call_on_a_black_holed_connection_fails_and_the_next_reconnects` and `an_abandoned_call_closes_an_idle_black_holed_connection` fail without the fix.
`a_slow_upload_and_a_slow_download_are_not_cut` and `idle_connections_and_requests_that_wait_on_the_validator_are_not_cut` fail without heartbeats.
