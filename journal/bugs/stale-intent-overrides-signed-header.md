# An unsigned intent overrode a signed header

Found by an independent test of rounds and intents.

**Symptom.** A lost host left its intent P on one validator. A standby in one round trip did not see it, signed Q, and was killed. It restarted with its log, saw P,
discarded Q and signed P. The retry of Q got `Conflict`, and the honest app an equivocation finding.

**Cause.** Recovery put every intent first, as Paxos does. That is sound only if each later writer overwrites the intents that it has not seen.

**Fix.** An ordinary intent without a visible lock may be unsigned. It yields to a locked rival. If the last round is above its own and permits headers without intents
at its sequence, the writer collects denials, and sends its logged header, or else the intent's, as a replacement.

**Not chosen.** Preferring the log without denials: it does not record whether its header was signed.

**Cost.** One round of denials for each such sequence, without pipelining.

**Limit.** A writer of an earlier release takes no round, so only a visible lock shows its header: see [the downgrade](round-hides-earlier-writer.md).

**Tests.** `a_signed_header_in_the_log_takes_precedence_over_an_earlier_intent`, `an_intent_that_may_have_a_signed_rival_is_finished_as_a_replacement`.
