# A repeated request for promises hides the block that a takeover waits for

**Found by** an independent test of the writer without a log: a seed of the simulation with long outages.

**Symptom.** A takeover waited for the bytes of an expired blob. Every post failed with "0 of 5 votes" and no response from any validator, although all answered. So the app never learned which block to post again.

**Cause.** A takeover asks for promises again every three quarters of a vote window. If a call timed out while those answers were in flight, that request counted as the one without a quorum.
Each call starts a new takeover, so the coincidence repeated.

**Fix.** The request for promises no longer describes an error once a quorum has promised.

**Test.** `a_timeout_names_the_missing_block_while_promises_are_requested_again` failed before the fix.
