# A failed confirmation moved the start of a TypeScript follower

**Found by** an independent test of the confirmations of old states, with real validators and a proxy that dropped one request.

**Symptom.** `followStates` followed one app from the present and another from an old state. The first request for a confirmation failed, and the follower reconnected. It never yielded a state that the first app had written meanwhile.

**Cause.** The follower verified all states of a chunk before it recorded any event id. The stream's first id, which fixes "the present", was in that chunk, so the next connection started at a later present.
A failed request for amendments had the same effect.

**Fix.** The follower verifies a chunk's states when it reaches the first of them, after the ids before it.

The same test made Node.js warn of a memory leak, since 16 concurrent confirmations listened to the caller's signal. There are now at most 8, so a page of idle apps takes twice as many round trips.

**Tests.** "a follower resumes from its first id after a confirmation has failed" and "the confirmations of many apps add at most 10 listeners to a signal" in `clients/typescript/test/following.test.ts`.
