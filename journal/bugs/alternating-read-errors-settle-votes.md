# Alternating read errors settled the votes of an acknowledged blob

**Found by** reading the fix for [simultaneous read errors](read-errors-settle-votes.md), and reproduced in the simulation. Of the three signers of a hidden certificate, one at a time could read its fragment.
After the errors ended, nobody completed the blob, so it was never repaired.

**Cause.** A validator asked for the other voters only while its own fragment was lost. So each settled its vote in the phase in which it was the only holder.

**Fix.** It also asks if its store has found any damage since the vote, or if the vote is from before its start. With `n = 3f + 1` and `q` correct signers, the first poll that finds too few holders
has missed at least `k` of them. All those ask from then on, find each other's votes, and keep them.

| Rejected by reasoning | Why |
|---|---|
| Always ask | Each holder would send up to `n` requests for each abandoned upload, and liars could make it keep all those votes for seven days |
| Claim a damaged fragment | Correct validators become suspects, and a completer sends them no fragment |

**Cost.** Up to `n` requests for each poll of an abandoned upload that was unresolved at a restart or at damage.

**Limit.** Beside a lying signer, the correct ones that a poll has missed may be fewer than `k`. That takes more than `f` faults at once.

**Tests.** `votes_outlast_alternating_read_errors`, `votes_outlast_alternating_read_errors_and_restarts`.
