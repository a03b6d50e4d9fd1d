# A restart could miss its recovery notice unless n = 3f + 1

**Found by** an independent test of the store. With six validators, two were paused while validator 0 recovered on an empty directory. It voted there, and then returned to its original directory
while the other three peers were paused. It logged `caught up; voting`, although it had forgotten its votes.

**Cause.** 2f + 1 peers store a [recovery notice](run-on-empty-mount-point.md), and a restart asked 2f. Those share a correct peer only if there are 3f peers.
With 3f + 1 peers the common one may lie, and with 3f + 2 there may be none.

**Fix.** A restart waits for q - 1 peers, which share f + 1 with any 2f + 1. Its background pass cannot end before that either.
Storing each notice on q peers would be as safe, and was rejected: with five validators and one of them down, a recovery could no longer restore the quorum.

**Cost.** None if n = 3f + 1. Otherwise a restarted validator stays `catching_up` until one or two more peers answer. Without those it is part of no quorum, so no write waits longer.

**Tests.** `a_restart_needs_an_honest_holder_of_its_recovery_notice` and `a_return_is_a_lock_loss_although_2f_of_five_peers_have_missed_the_recovery`.
