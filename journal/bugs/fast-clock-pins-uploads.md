# Uploads under a fast clock stayed on the disk for the size of the error

An independent test of the store found it. One clock was a year ahead for 10 s, and that validator kept 21 MB while the others kept 31 KB.

**Cause.** A validator stores the fragment of a proposal outside its vote window, and dated it by its own clock.

**Fix.** It uses the [agreed time](../agreed-time.md) if that contradicts its clock. Before there is one, it uses the earlier of its clock and the proposal's timestamp.
No vote rests on that date, and a later certificate renews it.

**Test.** `an_upload_under_a_fast_clock_expires_with_the_other_fragments`.
