# A peer that pretends to recover slows writes (open)

**Found by** the `repair-flood` validators of a [fault test](../fault-tests.md), with 100 validators on one machine.

**Symptom.** Writes became slower and some failed, while nobody was recovering.

**Cause.** Repairers read and decode what the peer asks for, up to four times its share of the history an hour. All repair together is limited to [a share](../rebuild.md) and runs on the background threads, but that share is not free on saturated cores.
The symptom was not measured again with it.

**Why it is open.** No request tells the pretence from a loss: the peer can really wipe its disk. A lower allowance or a smaller share would delay the repair of
certified data instead. Refusing repeated requests would save nothing: the allowance is `4 / n` of the history, so a peer can spend all of it on distinct blobs. It would only delay a second real loss.

**Test.** `known_issue_a_peer_that_pretends_to_recover_causes_repeated_decoding` shows the work, not the latency.
