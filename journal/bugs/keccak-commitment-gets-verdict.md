# A keccak commitment got a drop verdict in the standard mode

**Found by** an independent test of the gateway. `GET /get/0x00<32 bytes>?commitment_mode=standard` gave 418, and not the documented 400.

**Cause.** That mode's prefix is the byte 0, which is also the type of a keccak commitment, and the check for one ran only after a wrong prefix.

**Fix.** The check runs first. No certificate has 32 bytes, so it costs nothing.

**Test.** `a_keccak_commitment_gets_no_verdict_in_the_standard_mode`.
