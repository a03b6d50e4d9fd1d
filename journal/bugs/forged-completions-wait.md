# A forged completion waited for its predecessor

**Found by** reading the code. A completion above the head waited up to 1 s before its signature was checked. Each completion for the same app woke it, also a repeated one, which no quota limits.
It then took the lock of all apps. So a liar's load on that lock could grow with the square of its request rate. The effect on writes was not measured.

**Fix.** The signature is checked before the wait. A completion wakes others only if it records a new vote.

**Cost.** A second signature check for a completion that waits.

**Test.** `a_forged_completion_does_not_wait_for_its_predecessor`: the refusal took 1,004 ms. No test counts the wake-ups.
