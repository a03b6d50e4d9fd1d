# An expired vote kept restarted validators from `ready`

**Found by** an independent test of clocks, on real processes, after all clocks had stepped forward by more than the retention.

**Cause.** A holder ended a vote only once it was deletable, which follows such a step at twice the rate of the monotonic clock. Voters refuse an expired proposal at once.
In between, each attempt was short of votes, which is never given up, and peers waited for the vote.

**Fix.** A vote before the expiry cutoff, which comparison and repair use too, gets no attempt and delays no peer. It stays until it is deletable, so it counts again if the clocks are set back.
Letting voters accept it until it is deletable would not do: a restarted voter has deleted its fragment, and nobody stores an expired certificate.

**Cost.** Each such vote is compared with the cutoff every few seconds, in memory.

**Test.** `votes_that_a_step_of_all_clocks_expires_delay_ready_only_after_a_step_back`.
