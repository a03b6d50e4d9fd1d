# An adopted intent blocks a takeover with a lowered `fast_quorum`

**Found by** an independent test of the writer without a log: 2 of 4,000 seeds of the simulation.

**Symptom.** With n = 5 and a `fast_quorum` of 4, a `Prepare` reaches two validators and its writer dies. A third validator loses its disk. Every later post gets `PendingUnrecoverable`, although all five are correct and answer.

**Cause.** The recovered validator adopts the intent, and gets no fragment, since k is 3. Dropping or omitting the intent needs three validators that lack it, and only two do.
Treating its blob as lost needs q = 4 validators without a fragment, and there are three. With n = 3f + 1, that second rule always applies once all answer.

**Fix.** A blob is lost once 2f + 1 validators lack it, which is exactly when fewer than k have it. The model of takeovers [has the reasoning](../takeover-model.md#counterexamples).
Omitting the intent at one peer fewer was not tried: beside a liar, the recovered validator could then omit a signed header's intent.

**Test.** `a_prepared_intent_on_two_of_five_validators_is_dropped_after_a_disk_replacement`.
