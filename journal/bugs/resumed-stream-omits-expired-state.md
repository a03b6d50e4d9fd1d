# A resumed stream of all apps omitted a state that was hidden until its expiry

**Found by** an independent test of streams, which predicted it. It was then reproduced in the simulation.

**Symptom.** A dishonest app kept a certified state pending for a whole retention, and showed the certificate while a follower was disconnected. The resumed stream had neither the state nor an `expired` event.
An honest app's certificate that is relayed after a long outage had the same path.

**Cause.** An expired lock did not hold the stream's checkpoint back, since it would have stopped it for every app and for good. A resumed stream lists only the heads that are dated after its checkpoint.

**Fix.** A lock now holds back [only its own app](split-votes-stop-checkpoint.md), so expired ones count too. Listing heads by their time of storage would have needed a new stored format, and still no sequence to start from.

**Test.** `a_resumed_stream_has_a_state_that_was_hidden_until_its_expiry`.
