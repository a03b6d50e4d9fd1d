# An adopted intent blocks a takeover with a lowered `fast_quorum`

**Found by** an independent test of the writer without a log: 2 of 4,000 seeds of the simulation.

**Symptom.** With n = 5 and a `fast_quorum` of 4, a `Prepare` reaches two validators and its writer dies. A third validator loses its disk. Every later post gets `PendingUnrecoverable`, although all five are correct and answer.

**Cause.** The recovered validator adopts the intent, and gets no fragment, since k is 3. Dropping or omitting the intent needs three validators that lack it, and only two do.
Treating its blob as lost needs q = 4 validators without a fragment, and there are three. With n = 3f + 1, that second rule always applies once all answer.

**Open.** The same bytes end the wait. A validator that has had a loss is one of the f, so it could omit the intent at one peer fewer. That changes a modelled rule, and needs care for an undecided blob.

**Test.** `known_issue_a_prepared_intent_on_two_of_five_validators_is_dropped_after_a_disk_replacement` is expected to fail.
