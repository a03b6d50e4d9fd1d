# An approval that waited through an outage never got its reservation

**Found by** an independent test of [reservations](future-approval-forks-an-epoch.md), before their release, with four processes.
One validator was down and another had a wrong clock, so `network approve --timeout 200s` repeated its request every 2 s. A third validator restarted meanwhile.
The clock was corrected after 100 s, and the command still failed 100 s later. It succeeded after a pause of 21 s, or without the restart.

**Cause.** A validator grants each peer one vote for a reservation in 20 s, after a burst of 32. The retries used up the bursts, and then took each new vote as soon as it was available.
The restart had shifted one signer's times, so no round had a quorum.

**Fix.** The requester applies the same limit before it asks anyone. Its rounds are then no more frequent than its peers' votes.

**Cost.** After more than 32 failed rounds, the next one can take up to 20 s to begin.

**Test.** `an_approval_that_was_repeated_during_an_outage_succeeds_after_it`.
