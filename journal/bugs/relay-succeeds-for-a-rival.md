# `audit relay-state` succeeded for a rival state

**Found by** an independent test of epochs, in which the leaked keys of an ended epoch certified a rival chain.

**Cause.** A validator answers `RelayState` with `Done` if its head has that sequence or a later one, and compares nothing else. The command took that for success.

**Fix.** After the relay, the command reads the chain's state at that sequence, and exits with 6 if it differs. It exits with 3 or 4 if that state is pending or has expired below the head, since nothing was compared then.

`check-pending --submitted` had the same gap, which a review of this fix found: it compared only a state above the head. It now shares the comparison.
That runs last, and not once a challenge is ready, since a pending state takes the whole timeout. A submitted state that has expired now gives exit code 4 instead of 0.

**Test.** `a_relayed_or_submitted_rival_at_or_below_the_head_is_a_conflict`.
