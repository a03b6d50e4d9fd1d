# A dishonest app keeps a certified state pending

**Found by** the analysis in [the completion's design](../completion.md).

**Symptom.** An app has f correct validators lock a rival, or deny the sequence, and certifies its header with the other validators and f liars. It hides the certificate, and the liars fall silent.
`head` and replays report the state as pending for ever. Its blob is certified and kept.

**Cause.** A second certificate needs a vote from a holder of the rival.

**No rule completes it.** With n = 4, let validator 0 hold Y, validators 1 and 2 report X, and validator 3 be silent. Validator 0 cannot tell these runs apart:

| Liar | Certificate |
|---|---|
| 3 | X, by validators 1, 2 and 3 |
| 1, and validator 3 is slow | Y, by validators 0, 1 and 3 |

Its vote for X completes the first run and forks the second, and a reader that returned X would be wrong in the second. [Intents](../intents.md) bind only an honest app.
Ignoring the denials would not help either, since the app can use rivals instead.

**It is a wait, and no wrong answer.** A reader must answer alike in both runs, where X, Y and "not found" are each wrong in one. Only "pending" is right in both. The blob is kept, whoever holds the certificate can relay it,
and an invalid block [can be challenged](../speed-review.md) without it. An honest app signs a rival only after a lost blob, and its writer then returns the certificate only once a quorum stores it.
Other apps are unaffected, except that an audit of all apps exits with an error that names this one. So the case is in the fault model's table of waits.

**Test.** `a_hidden_state_with_rival_locks_is_pending_until_its_certificate_is_relayed`.
