# A slow clock that was refused only after a link's delay was not corrected

Found by an independent test of [writer-clock-never-corrected.md](writer-clock-never-corrected.md).

**Symptom.** With one of four validators down and another 0.3 s away, a writer 29.8 s behind timed out.

**Cause.** The writer discarded its clock sample if the refuser's reported time accepted the present offset. That comparison omits the request's delay.

**Fix.** A sample that suits a refuser is also applied if it differs from the round's offset by more than the clock allowance.

**Cost.** One more round for such a write.

**Test.** `a_clock_that_is_refused_by_less_than_the_link_delay_is_corrected`.
