# A liar could make `--retry-locked` draft an amendment that a locked validator refused

**Found by** a review of the rules for amendments, and listed as a known issue.

**Cause.** The liar showed the highest prepare certificate to the drafter alone. A correct validator kept its lower lock on another amendment, which only that certificate clears (A4).

**Fix.** The draft file carries the certificate, also through `--retry`. `network approve` gives it to the operator's validator before the approval, as any peer could.

**Cost.** None.

**Test.** `a_lock_that_only_the_drafter_has_seen_clears_an_earlier_one`.
