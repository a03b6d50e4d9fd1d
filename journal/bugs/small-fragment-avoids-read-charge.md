# A small attached fragment made the read of a large one free

Found by an independent test of [the read before a repeated vote](vote-on-damaged-recent-fragment.md), which caused it.

**Symptom.** An app with a quota of 512 KiB/s repeated the proposal of a 4 MiB blob with the empty blob's fragment attached. Each validator read 59 MiB/s for it.

**Cause.** The read was not charged if any fragment was attached. Admission charges that fragment's own size, and beside a recent fragment it is never verified.

**Fix.** The read is charged unless the attached header's size is at least the stored blob's.

**Test.** `a_smaller_attached_fragment_does_not_pay_for_the_read_of_a_recent_one`, which gets no refusal without the fix.
