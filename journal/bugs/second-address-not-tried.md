# A name's second address was not tried after a failed handshake

**Found by** an independent test of field conditions, which moved a validator and left its old address in its DNS name.

**Symptom.** The old address accepted TCP and closed. Clients reported `tls handshake eof` at every attempt, while the validator was `ready`.

**Cause.** The loop over a name's addresses ended at the first TCP connection, and the handshake was outside it.

**Fix.** The loop ends at the first successful handshake. A silent address then still cost each new connection 8 s. So the next address is now also tried after 750 ms, while the earlier attempts continue.

**Cost.** A validator with several addresses gets a second connection if a handshake takes longer than that.

**Tests.** `the_next_address_is_tried_after_a_failed_handshake` and `the_next_address_is_tried_while_a_handshake_is_unanswered`.
