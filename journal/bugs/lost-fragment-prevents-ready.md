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

Two promises conflict: `ready` means that the validator lacks no fragment that it has promised, and no other validator's fault keeps it from `ready`.
Take `n = 7`, so `q = 5` and `k = 3`. Validators 0, 1 and 2 voted for a blob, and damage takes the fragment of 0. Validators 3, 4 and 5 say that they have none, and 6 does not answer.

| Run | Validator 5 | Validator 6 | The blob |
|---|---|---|---|
| A | Correct | Faulty, and silent for ever | Has no certificate |
| B | Faulty: it voted, and denies that | A correct holder, whose messages are delayed | Has a hidden certificate of 0, 1, 2, 5 and 6 |

Validator 0 receives the same messages in both runs for as long as the delay lasts, and the fault model does not bound that. Two fragments cannot rebuild its own.
The second promise makes it `ready` at some time in A. It is then `ready` at that time in B, without the fragment of a certified blob that it signed, which breaks the first.
An operator who trusts that and replaces the disk of 1 or 2 loses the blob, which the return of 6 would have restored. So the first promise is kept.
A liar that claims and then stays silent has the same effect.

## Tests

Later changes have shifted the timing of the seeds, so fixed tests stand for them: `a_vote_in_a_torn_group_promises_no_fragment_that_was_dropped` in the store, and
`repair_tests/lost_fragments.rs` in the simulation, with `known_issue_a_silent_validator_keeps_a_damaged_one_from_ready`.
That is run A, and `a_damaged_signer_of_a_hidden_certificate_waits_for_the_last_holder` is run B.
