# A gateway with several apps took one large chunked blob in 3 s

**Found by** an independent test of the fixes to the gateway and to admission.

**Symptom.** At one chunked blob of 1.2 MB a second, the 20th took 39 s.

**Cause.** A chunked body reserves its app's whole share for large bodies. The previous blob held part of it in the cache, which was evicted early only if the total budget was half full.

**Fix.** The app's share counts too.

**Test.** `a_body_that_waits_for_its_share_causes_an_eviction`.
