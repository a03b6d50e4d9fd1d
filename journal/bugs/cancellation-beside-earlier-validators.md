# `synchronize()` cancels an intent on too few validators during an upgrade

**Found by** an independent test of the writer's fixes, with two of four validators on `43a83c5`.

**Symptom.** A new writer lost its log while one validator had its intent. `synchronize` reported that sequence as the next. A later post there certified the lost block, and got `Conflict`.
Nothing acknowledged was lost.

**Cause.** A writer counts an earlier validator's `MalformedRequest` as an acceptance, or it could not write before the upgrade ends. So only one validator stored the cancellation, and the next quorum lacked it.

**Fix.** A quorum that lacks every acceptor of a cancellation has more than f earlier validators, so liars alone cannot fake one. With such a quorum, no visible lock and no logged header,
a writer finishes no intent, and collects denials at their sequences. Requiring q real acceptances would instead block every such failover until the upgrade ends.

**Cost.** In that state a lost block is replaced although it could have been finished, with the limits of the write in one round trip.

**Open.** A header that was signed, and that only validators outside the quorum have locked, can still take the sequence. So can one from a write in one round trip, on any validators.
`synchronize()` could collect denials, but a lock names no round, so a later writer cannot tell a denied header from a newer one. Replacing every lock on at most f validators would let one
liar [block the chain](liar-denies-and-withholds-vote.md) after ordinary failovers. Neither was built. An intent can also return if the validators are upgraded after the cancellation, and none of them learns it.

**Tests.** `beside_earlier_validators_an_intent_takes_no_sequence_reported_as_free` fails without the fix. [An unseen lock](unseen-lock-after-upgrade.md) had the same effect.
