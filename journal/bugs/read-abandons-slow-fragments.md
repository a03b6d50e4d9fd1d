# A read abandons fragments that are still arriving (open)

**Found by** an independent test of the fixes to the gateway and to admission.

**Symptom.** With a link on which a fragment takes 18 s, a read with a timeout of 30 s is unavailable.

**Cause.** An attempt drops its calls after about 10 s, whatever their progress, and the next attempt's requests queue behind the discarded responses.

**Fix.** Not attempted. Late calls should stay in flight for the next attempt.

**Test.** `known_issue_a_read_abandons_fragments_on_slow_links` is expected to fail.
