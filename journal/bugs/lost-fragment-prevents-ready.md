# A vote without its fragment kept a validator from `ready` for ever

[Eight of 100,000 simulated seeds](../simulation-not-ready.md) found it. Their traces on `43a83c5` give the holders. In each, the blob had `k - 1` correct ones, so it could not be restored.

| Seeds | The fragment was lost by | The `k`-th holder might have been | Now |
|---|---|---|---|
| 54356, 72330, 81081 | A torn write. The vote never left the process | A silent validator | The vote is withdrawn |
| 9964, 47493 | A flipped bit | A liar that claims every blob | Ruled out |
| 55841, 83829 | A flipped bit | A liar that serves corrupt fragments | Ruled out |
| 77942 | A flipped bit | A silent validator | **Open** |

## Causes and fixes

**The replay kept the votes of a torn group whose fragments it dropped.** It now withdraws a first vote in the torn last group of an undamaged log, if the fragment was never stored.
A blob vote is settled. A lock becomes a `Loss` lock, the kind that may be a forgotten vote: it still forbids rivals and denials, since a zeroed tail looks like a torn one.
It no longer supports a vote for a descendant, which would count a validator without the fragment as a holder.

**A claim counted although its validator had failed to deliver.** For a vote without its fragment, the suspects among the claimants are now asked for theirs.
One that answers without a valid fragment is no holder. A refusal or a timeout proves nothing.

## Why the last case has no fix

The validator sees the same in two runs. In one, the silent validator is faulty and no certificate exists. In the other, it is a correct holder behind a partition,
and a hidden certificate has the damaged validator's vote. `ready` would be false in the second, so it must wait in both. A liar that claims and then stays silent has the same effect.

## Tests

Later changes have shifted the timing of the seeds, so fixed tests stand for them: `a_vote_in_a_torn_group_promises_no_fragment_that_was_dropped` in the store, and
`repair_tests/lost_fragments.rs` in the simulation, with `known_issue_a_silent_validator_keeps_a_damaged_one_from_ready`.
