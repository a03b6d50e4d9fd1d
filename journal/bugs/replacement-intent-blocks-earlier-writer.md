# An unsigned replacement blocks a writer of an earlier release

Found by an independent test of rounds and intents. Open.

**Symptom.** An upgraded writer died between a replacement's intent and its signature. Each post of a standby of the previous release failed with `Unexpected variant tag: 25`.

**Cause.** A validator with that intent refuses every rival with `Replaced`. Only a higher round overwrites the intent, and the standby can neither take one nor decode the refusal.

**Not chosen.** Admitting a rival with later denials. That orders replacements by the app's clock again, and [a slower clock](failover-to-slower-clock.md) could split the locks for good.
The present block ends once a writer of this release runs.

Admitting a rival whose denials this validator cast after the intent needs no clock, but has the same risk. A validator cannot tell an unsigned replacement from one that is
locked on f others. Only the standby's fence then keeps that one's completion from splitting the votes, and a slower clock defeats the fence. Neither was built.

**Test.** `known_issue_an_unsigned_replacement_blocks_a_writer_of_an_earlier_release`.
