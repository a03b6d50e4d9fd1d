# A writer's clock was not corrected if at most f validators refused it

Found by independent tests of the SDK and of the gateway.

**Symptom.** With one of four validators down and another 3 s ahead, a writer 28 s behind got two of three votes for ever.

**Cause.** The offset moved only on more than f refusals, and votes carry no time.

**Fix.** A proposal that has no quorum 1 s after such a refusal samples a quorum's clocks, while it keeps collecting votes. It starts a new round if the sampled time suits
a validator that refused.

The first version applied the sample as it was. Two of seven validators an hour behind, beside a slow one, then set the sample and delayed a write from 2.5 s to 4.7 s.
A sample now moves the clock back by at most the allowance, and a proposal applies only one.

**Cost.** The first write with such a clock takes 1 s longer. A faulty validator can cause one more round for a write that already takes over 1 s.

**Tests.** `a_clock_that_only_one_member_of_the_quorum_refuses_is_corrected`, `validators_with_wrong_clocks_do_not_delay_a_slow_quorum`.
