# Queued proposals held memory without limit

**Found by** an independent stress test.

**Symptom.** Ten apps named another app's blob of 64 MiB, and queued frames of 15 MiB behind those proposals. Honest writes failed after 30 s.
With 220 apps and small frames, a validator reached 3.6 GiB.

**Cause.** The load of another app's fragment was free. The quota counted the size in the header, which nothing compared with the frame before
the queue. The wait for the app's earlier proposals had no timeout, and outlasted the eviction that had taken its bytes out of the pool.

**Fix.** Naming another app's blob costs its size. A fragment's length is checked on arrival. The wait ends at an eviction, or after 4 s.

**Cost.** A proposal that waits 4 s behind its own app's earlier ones gets `overloaded`, and is sent again.

**Tests.** `a_proposal_for_the_blob_of_another_app_pays_its_size`, `a_fragment_longer_than_its_header_states_is_refused_before_it_queues`,
`a_proposal_behind_a_stalled_one_times_out` and `the_queued_proposals_of_evicted_connections_are_dropped` fail without the fix.
