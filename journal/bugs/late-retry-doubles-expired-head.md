# A late retry without a sequence doubled the head

**Found by** an independent test of the clients.

**Symptom.** `certda post` without `--sequence`, repeated after the retention, certified the same block again instead of asking for a sequence.

**Cause.** The search for an equal state skips expired states, and on a long chain it takes a denied blob as proof of a new block.

**Fix.** The content is first compared with the head, which never expires and which the takeover already has. The headers of earlier expired states are gone, so only a sequence identifies their retries.

**Cost.** None.

**Test.** `a_call_that_equals_an_expired_head_needs_a_sequence`.
