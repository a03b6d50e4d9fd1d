# A resumed stream of all apps omits a state that was hidden until its expiry

**Open.** Predicted by an independent test of streams, and then reproduced in the simulation.

**Symptom.** A dishonest app keeps a certified state pending for a whole retention, and shows the certificate while a follower is disconnected. The resumed stream has neither the state nor an `expired` event.
The block can no longer be read in any case. A stream of chosen apps and a replay are exact, and the follower sees the missing sequence at the app's next state.

**Cause.** An expired lock no longer holds the stream's checkpoint back, and a resumed stream lists only the heads that are dated after its checkpoint.

| Option, none built | Why not |
|---|---|
| An expired lock keeps holding the checkpoint | Locks are kept for ever, even after a revocation. One app with split locks would make every resumed stream repeat the whole retention of all apps, for good |
| List every expired head at each start | It costs a certificate for each idle app, and reports honest idle apps as expired |
| Report an expired predecessor with an app's first state | It misses an app that writes no more, and every new stream gets the event for honest apps that were idle |
| List heads by the time at which they were stored | That time is not on disk, and `HeadChanges` has no field for it. This would be exact, and needs new formats |

**Test.** `known_issue_a_resumed_stream_omits_a_state_that_was_hidden_until_its_expiry`.
