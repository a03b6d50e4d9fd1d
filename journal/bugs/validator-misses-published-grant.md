# A running validator that missed a published grant kept the old quota

Found by an independent test of the validators.

**Symptom.** The admin raised a quota while it could not reach one of four validators. That one put the app in 700 s of debt, and a write stalled for 10 s when another stopped.

**Cause.** A running validator learned a grant only from a new connection, the publisher or a completion.

**Fix.** A validator that stores a new grant from `SubmitGrant` sends it to each peer until that one answers.

**Not chosen.** The writer sends the grants that it adopts. An app has no reason to spread a lower quota.

**Cost.** n - 1 requests to each validator for a grant, paced to about 20 a second. At 100 validators a peer's queue thus advances by one grant in 5 s. The queues are in memory, so
a validator that stays cut off, without a restart, while all others restart still misses the grant.

**Test.** `a_published_grant_is_forwarded_until_each_peer_has_it`.
