# A takeover's intent made a validator delete a kept fragment

**Found by** an independent review of [the rule for kept blobs](retrievable-block-is-replaced.md), and reproduced in the simulation. No release had it.

**Symptom.** Three of four validators keep the blob of an unfinished header through a long outage. A takeover stores the blob on one quorum, confirms its intent on another, and stops. After a second long outage, only two validators have the blob.
If one of those is down, the chain is blocked.

**Cause.** The store kept a fragment only for an *expired* intent. The takeover's intent has a new timestamp and brings no fragment. A validator that got only that intent deleted its expired fragment, against S13.

**Fix.** The store also keeps the fragments of the intents whose round is above the mark, which are those of a takeover (`AppState::list_unfinished_blobs`).

**Cost.** One lookup for each such intent at each checkpoint. The intents of a running writer have the mark's round, and cost none.

**Test.** `a_later_intent_keeps_the_expired_fragment_of_an_earlier_one`.
