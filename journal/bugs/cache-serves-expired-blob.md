# A gateway served a hot blob for a minute after its deletion

**Found by** a review of the manual, which stated it as a limit. One gateway answered 200 where another answered 410.

**Cause.** The cache of hot blobs knew no expiry, and kept a blob for up to 60 s.

**Fix.** That age applies only to a read whose certificate is unexpired by the validators' time. Any other read on a network with a retention takes bytes that the validators delivered within the last second.
A blob id has no timestamp, and an expired certificate may have been renewed, so only the validators can decide those reads. The second lets concurrent reads share one retrieval.

The same test showed that the 410 of a range proof lacked `next_sequence`, which it now has.

**Cost.** A hot blob that is read by id is retrieved once a second instead of once a minute. A gateway asks for the validators' time once a minute.

**Tests.** `a_hot_block_is_not_served_from_the_cache_after_its_deletion`, `a_blob_that_may_be_expired_is_read_again_and_then_shared_again`.
