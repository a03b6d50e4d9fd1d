# Replaced disks and one faulty validator erased a recovery notice if n = 3f + 3

**Found by** an independent test of [the restart's peer count](restart-misses-recovery-notice.md), before its release, with six processes.

1. Validators 1 to 3 store the notice of validator 0, while 4 and 5 are paused.
2. Validator 1 loses its disk, and recovers from 2, 4 and 5. Validator 2 is faulty, and omits the notice.
3. Validator 3 then loses its disk, and recovers from 1, 4 and 5.
4. Validator 0 returns to its original directory, hears from 1, 3, 4 and 5, and votes although it has forgotten its votes.

**Cause.** A holder that loses its disk has 2f + 1 other holders, the notice's signer included. Its full pass asks 2f + 1 of 3f + 2 peers, so it may find only f of them.

**Fix.** A recovery waits for at least q - 1 holders. With the signer they are a quorum, like the signers of a certificate, and a full pass finds f + 1 of them.

**Cost.** None unless n = 3f + 3. Then a recovery needs one more running peer, which may have lost its locks. Without that peer there is no quorum, so no write waits longer.

**Test.** `a_return_is_a_lock_loss_although_2f_of_five_peers_have_missed_the_recovery` now requires that three holders do not end a recovery. It checks the count, and does not replay the four steps.
