# Overloaded reads got 503 instead of 429

**Found by** an independent test of the clients.

**Symptom.** 300 clients read one payload of 8 MB from healthy validators. 300 reads got 503 after 30 s, and none got 429.

**Cause.** A read of unknown size reserves 256 KiB, so all were admitted. They exceeded what the validators serve, and a timeout always read as an outage.

**Fix.** The gateway remembers the sizes of the last 256 large blobs, whose reads wait for memory first. A read that times out while more than f validators
refuse calls as overloaded, or answer after more than 2 s, gets 429. The same load then had 240 successes instead of about 80, and no 503.

**Failed attempts.** Remembering only the sizes that did not fit changed nothing: few reads got a fragment, so the budget never filled.
Counting only refusals left 43 answers of 503 for a blob whose size was not remembered.

**Tests.** `a_repeated_read_of_a_large_blob_reserves_its_size_before_it_requests_fragments`, `an_overload_needs_refusals_of_more_than_f_validators_during_the_read`.
