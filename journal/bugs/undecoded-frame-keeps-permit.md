# A frame that did not decode kept its memory

**Found by** an independent review of the validator, on real processes.

**Symptoms.** After one of the client's own padding frames, a fragment of 16 MiB or more was never admitted, and every later frame of that app
waited behind it until the validators restarted. Four idle connections that had each sent one large malformed frame held the pool of large frames.

**Cause.** The session kept a second owner of each frame's reservation, which only `handle_request` removed. A payload that does not decode never gets there.

**Fix.** The session keeps a weak reference. The frame's permit is the only owner, whatever happens to the payload.

**Tests.** `tests/validator/frames.rs`. Both timed out before.
