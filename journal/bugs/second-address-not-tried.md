# A name's second address was not tried after a failed handshake

**Found by** an independent test of field conditions, which moved a validator and left its old address in its DNS name.

**Symptom.** The old address accepted TCP and closed. Clients reported `tls handshake eof` at every attempt, while the validator was `ready`.

**Cause.** The loop over a name's addresses ended at the first TCP connection, and the handshake was outside it.

**Fix.** The loop ends at the first successful handshake. An address that accepts TCP and stays silent still costs each new connection 8 s.

**Test.** `the_next_address_is_tried_after_a_failed_handshake`, which fails without the fix.
