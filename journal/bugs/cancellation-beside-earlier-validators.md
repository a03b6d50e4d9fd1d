# `synchronize()` cancels an intent on too few validators during an upgrade

**Found by** an independent test of the writer's fixes, with two of four validators on `43a83c5`.

**Symptom.** A new writer lost its log while one validator had its intent. `synchronize` reported that sequence as the next. A later post there certified the lost block, and got `Conflict`.
Nothing acknowledged was lost.

**Cause.** A writer counts an earlier validator's `MalformedRequest` as an acceptance, or it could not write before the upgrade ends. So only one validator stored the cancellation, and the next quorum lacked it.

**Not fixed.** It needs an app that is upgraded before the validators, against the changelog's order, which now names this effect. Requiring q real acceptances would
instead block every such failover until the upgrade ends.
