# A running validator that missed a published grant kept the old quota

Found by an independent test of the validators.

**Symptom.** The admin raised a quota while it could not reach one of four validators. That one put the app in 700 s of debt, and a write stalled for 10 s when another stopped.

**Cause.** A running validator learned a grant only from a new connection, the publisher or a completion.

**Fix.** A validator that stores a new grant from `SubmitGrant` sends it to each peer until that one answers.

**Not chosen.** The writer sends the grants that it adopts. An app has no reason to spread a lower quota.

**Cost.** n - 1 requests to each validator for a grant, paced to about 20 a second. At 100 validators a peer's queue thus advances by one grant in 5 s.

**The rest of the family.** The queues are in memory, so a validator that was cut off while all others restarted still missed the grant. A full pass missed a new admin key's grant with a lower serial number,
because its summaries compared those numbers. A summary now has the grant's hash, and once a minute a validator compares its grants and delegations with one peer's, in a random order of the peers.
It downloads the summaries only if a digest of all of them differs. A first version without the digest exceeded the peers' 1% of the traffic in `peers_add_little_traffic_*`. A summary has grown by 24 bytes.

**Tests.** `a_published_grant_is_forwarded_until_each_peer_has_it` and `a_validator_fetches_a_grant_that_nobody_forwards_also_with_a_lower_serial_number`.
