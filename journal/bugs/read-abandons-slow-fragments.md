# A read abandoned fragments that were still arriving

**Found by** an independent test of the fixes to the gateway and to admission.

**Symptom.** With a link on which a fragment takes 18 s, a read with a timeout of 30 s was unavailable.

**Cause.** An attempt dropped its calls after about 10 s, whatever their progress, and the next attempt's requests queued behind the discarded responses.
The read of a proof also dropped its fragments.

**Fix.** The next attempt takes over the unanswered calls, for a blob and for its proof. A request may also have been lost, so the reader sends an empty one,
and repeats the real one only if that is answered first.

**Rejected.** Waiting until the deadline while more than f calls are late does not help a read that depends on one slow holder. Repeating every late request
doubles the load of the slow link, and delays the next read.

**Cost.** A lost request is repeated one round trip later.

**Test.** `a_read_awaits_fragments_on_slow_links_and_requests_each_once`.
