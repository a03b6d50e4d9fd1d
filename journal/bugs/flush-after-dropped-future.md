# After a dropped future, `flush` recorded nothing

Found by an independent test of the SDK.

**Symptom.** An app dropped one post's future, received the next block's certificate, flushed and exited. After the restart an equal block
returned the old certificate, and so never entered the chain.

**Cause.** The log could only say "every state up to the head was returned", so `flush` wrote nothing while any state was unreturned or in flight.

**Fix.** The log [lists the unreturned states](retry-without-sequence.md), and `flush` writes a record whenever the last one is out of date.

**Cost.** One sync in a `flush` that follows a failed post.

**Test.** `flush_records_the_returned_state_beside_an_unreturned_one`.
