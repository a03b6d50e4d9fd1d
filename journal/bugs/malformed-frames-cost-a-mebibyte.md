# A malformed frame of 51 bytes cost 1 MiB of zeroing

**Found by** an independent stress test.

**Symptom.** An anonymous client sent 12 MB/s of frames that end after a length prefix. Both worker threads were saturated, a write of 16 MiB
took 10 to 12 s, and no metric counted a refusal.

**Cause.** Borsh zeroes up to 1 MiB for a string or a byte vector before it reads. A payload that did not decode never reached the session,
so it had no penalty.

**Fix.** A label's length is checked first, and a fragment's bytes are read into memory that is not initialized beforehand. A malformed frame
of an anonymous connection is counted, and waits for the penalty of other useless requests. Authenticated clients send padding, and have none.

**Tests.** `a_length_prefix_without_its_bytes_initializes_no_large_buffer` and
`malformed_frames_cost_an_anonymous_client_the_penalty_and_an_app_nothing` fail without the fix.
