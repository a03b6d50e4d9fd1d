# Votes with unreachable holders were forgotten, and their blobs denied

An independent review of [the completion design](../completion.md) listed this as a loss. It showed in the simulation with 13 validators, `k = 5`:

- With two of a blob's five holders cut off for over 60 s, a wiped validator became `ready` and denied the blob. A hidden certificate may hold its lost vote.
- With the holders of 50 blobs split for ten minutes, blobs stayed on five validators after the split had ended.
- Nothing told the operator that the next disk replacement could lose such a blob.

## Cause

A vote that stayed inconclusive for 60 s was reported to recovering peers as resolved. To bound memory, all but an app's newest 32 such votes were settled.

## Fix

Such a vote is *undecided*, and is never settled for its age or number. It stays in the log and the checkpoint like any unresolved vote.

- Each poll retries at most 8 of them, with the apps in turn, and apart from the other goals.
- A recovering validator fetches its peers' undecided blobs with `GetUndecidedBlobs`. It becomes `ready` and denies other blobs, but not those. It drops one
  once the peer no longer lists it and their certificates are compared. A list only shrinks, so a liar can withhold only the denials that it names during the recovery.
- The loss stays on record until the lists are empty, so a restart fetches them again.
- A holder's status has a warning, and the runbook replaces no disk beside it while a validator is unreachable.

Memory is now bounded by refusing the app, not by forgetting. Past 1,024 undecided votes it waits 10 s for each one in excess, so their number grows
with the square root of the time.

A liar could add votes past that limit, and past the quota, with false claims. A voter now counts the claim of a validator that once failed to deliver only
if it delivers. This showed when the new retries shifted the timing of `a_liar_cannot_complete_signed_blobs_past_the_quota`, which allows 366 blobs.
Over eight seeds of its network, a validator stored more in five, up to 368. With the check it is one, with 367.
The test keeps its seed, its limit and its workload. A lighter workload in its last 10 s was tried and reverted: the original passes since
[the poll for replayed proposals](replayed-proposals-cause-debt.md) precedes the checks of the debt. The other seeds were not measured again.

The test no longer catches the mutation `completion-despite-debt`, nor does the test of selective completions catch `uncertified-blobs-in-debt`.
So `repair_tests/debt_checks.rs` asserts the refusal of each of the two checks directly.

| Option | Why not |
|---|---|
| A fixed limit | An honest app's crashes leave partial uploads. Beside a silent validator they would block it for ever |
| The recovering validator adopts the votes as its own | An own vote without its fragment must delay `ready`, and a silent validator would then prevent it |
| A Bloom filter for the list | One liar sets every bit, and the validator denies nothing |
| A table in the index, with no copy in memory | Not built. It needs a new record, and the scan would read the disk |

## Cost

While a peer lists undecided blobs, each restart of a recovered validator repeats the second round of its comparison. A peer of an earlier release lists none.

## Tests

`repair_tests/undecided_votes.rs` in the simulation. All four tests failed before the fix.
