# Two chunked uploads blocked every other app's large writes

**Found by** an independent test of the clients. Beside two slow uploads of 6 MiB, a block of 2 MiB waited for 48 s.

**Cause.** Beyond 1 MiB, a body of unknown length reserved the blob limit, and the budget for large bodies holds two of those.

**Fix.** The reservation doubles as the body arrives. Growing bodies together leave one blob limit free, and one that cannot double takes the whole limit, so they never wait for each other in a cycle.

**Cost.** None. In its own app's share, such a body still counts as the blob limit.

**Tests.** `two_chunked_uploads_leave_room_for_the_large_write_of_a_third_app`, `bodies_that_all_grow_to_the_blob_limit_*`.
