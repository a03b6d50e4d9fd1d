# A write that a revocation interrupted waited for validators that were down

**Found by** the promise check at 100 validators, with 33 faulty: the refusal came after 14 s, and the limit is 10 s.

**Cause.** Some validators accepted the request before they had the revocation, and at most f refused it. The writer asked an accepting validator again only in its next attempt,
after three quarters of the vote window. Until then it had neither a quorum nor f + 1 refusals.

**Fix.** A refusal with `Revoked` or `KeyReplaced` starts the next attempt after 3 s, as one with `Fenced` already did. That timeout doubles, so a liar gains nothing new.

**Test.** `a_write_that_an_ended_key_interrupts_is_refused_while_f_validators_are_down`.
