# A relocation dropped a fragment that was promised after its scan

**Found by** a test that commits a later promise or copy before each operation of a relocation, with and without a power loss.

**Symptom.** The scan skipped an expired fragment, a promise for it was committed, and the release of the segment deleted it. Live fragments and copies passed at every point.

**Cause.** The release overwrote the segment's latest promise.

**Reach.** Only the store's interface showed it. By the code, no vote appends such a promise: beyond the slack it stores a copy. A forced recovery appends one only for a blob without a fragment.

**Fix.** A promise on a deletable fragment makes the scan start again, as a decrease of the horizon does.

**Cost.** One more scan of the segment in that case.

**Test.** `a_fragment_outlasts_a_promise_from_any_point_of_a_relocation` fails without the fix.
