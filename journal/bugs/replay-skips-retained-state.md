# A replay skipped states that had retention left

**Found by** a review of the auditor. An independent test showed it on real processes, with an app whose clock was 25 s behind for some posts.

**Symptom.** A replay reported a range as expired, while `get --sequence` still returned a state in it.

**Cause.** An expired certificate was taken to cover all earlier sequences. But an app can date a state before its predecessor, and a completion dates an ancestor after its successors.

**Fix.** A validator with no state in the requested range sends its next stored one. The reader ends the expired range before the lowest valid, unexpired certificate in any answer.
`ReplayItem::Expired` therefore has a `last_sequence`, and an export can hold a later state's certificate as a range's evidence: the range's own last certificate may be gone.

Rejected: paging through the whole expired range from the reader, which grows with the app's age; and paging back from its end, which misses a late completion.
The validator's search starts at a floor that it raises when it drops a segment, so that an anonymous request does not scan an app's dead entries.

**Tests.** `expired_range_ends_before_a_state_that_is_dated_after_its_successor`, `a_replay_returns_a_retained_state_between_expired_ones`.
