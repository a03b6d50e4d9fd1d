# Abandoned uploads delay a recovery (open)

The first two were reproduced in the simulation. The options in the tables were rejected by reasoning, and not built.

## A slow liar delays `ready`

**Found by** reading. An app abandons 128 uploads on `k - 1` correct validators and a liar that answers after 2.8 s. A restarted peer votes at once, and is `ready` after 275 s. The app needs no debt.

**Cause.** A holder completes one blob of an app at a time, and each waits for the liar's fragment. The [limit of overdue votes](completion-backlog-exceeds-limit.md) bounds their number.

| Option | Why not |
|---|---|
| Give up on a slow holder | It may be correct, and the `k`th signer of a hidden certificate |
| Give one app several of the four slots for completions | A slow liar would then delay every other app's completions too |

**Fix.** While a recovering peer waits, a slow completion is followed by a batch of up to 32 of the app's other blobs, with one poll, one retrieval of up to 4 MiB, and concurrent rounds.

**Open.** Blobs of over 2 MiB share no batch. In deep debt, which the app can choose, voters take a peer's blobs one at a time, so the first batch fails and no other is tried. That rule keeps liars within the quota.
In both cases the liar still delays `ready` for each of up to 128 blobs. The validator votes and serves reads meanwhile.

**Test.** `a_slow_liar_does_not_delay_ready_for_each_abandoned_upload`. `known_issue_a_slow_liar_delays_ready_for_each_large_abandoned_upload` is expected to fail.

## Their votes slow repair

**Found by** the scenario `abandoned-uploads` on saturated cores. The simulation has no CPU limit, and shows one cause with syncs of up to 40 ms: 2,000 blobs took 5.8 s instead of 2.9.

**Cause.** Repair pauses while votes are slow, and a vote does not show whether its upload will be abandoned.

| Option | Why not |
|---|---|
| Ignore the votes of apps with overdue ones | Under overload honest apps have overdue votes too, and background work would stop yielding just then |

**Fix.** Repair yields only within 5 s of an app's submission of a certificate. Beside finished writes it still yields, also if abandoned uploads are what slows their votes.
[Longer batches](small-blobs-slow-refill.md) alone gave 2.45 s instead of 1.95.

**Test.** `slow_votes_for_abandoned_uploads_do_not_slow_repair`.

## The scenario with 100 validators

Its failure had [another cause](recovery-waits-for-later-uploads.md).
