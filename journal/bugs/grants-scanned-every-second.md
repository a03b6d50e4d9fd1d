# After a change of the admin key, every second scanned all apps

**Found by** a review of the design.

**Symptom.** By reading: once a second and for good, a validator held the locks of all apps while it visited each, which delays every vote.

**Cause.** Catch-up and a vote can store a grant of an earlier epoch at any time, so the search for such grants never ended.

**Fix.** The log remembers that a search found none, until the next grant is stored.

**Test.** `grants_are_scanned_again_only_after_a_new_one`.
