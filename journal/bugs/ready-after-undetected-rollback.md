# After an undetected rollback, a validator was `ready` without blobs that it had signed

**Found by** reading the storage manual. A snapshot rollback without `--recover`, `rsync --inplace` after a crash, and a zeroed synced tail look like a restart. In the simulation,
such a validator was `ready` and denied a blob whose hidden certificate held its vote.

**Cause.** A flag in the checkpoint let a start skip the wait for the peers to resolve their earlier votes. A rollback restores that flag too.

**Fix.** Every start waits, as after a loss. 2f peers suffice: the rolled-back validator is one of the f, so f + 1 other correct validators signed, and 2f answers leave out only f.
Every start also verifies the last segment, which is the only one that a restore can change without replacing the anchor.

**Cost.** Beside an unfinished upload, a restarted validator votes and serves at once, but is `ready` and denies only when the peers have resolved that vote: after the vote window,
or 60 s more if a holder is unreachable. Three simulation tests asserted the shorter wait, and now assert this one.

**Test.** `after_an_undetected_rollback_a_hidden_blob_is_repaired_before_ready_and_never_denied`, `every_start_verifies_the_last_segment`.

## What no start can make safe

Take two runs in which f peers report a header X, and one validator restarts. In the first it voted for X and was rolled back, and X has a hidden certificate with f liars' votes.
In the second it never saw X, and the app has lost X's blob. Its disk and all messages are equal in both. In the second run the chain continues only if it denies X and votes for
the replacement. So it does that in the first run too, and counts among the f.
`after_an_undetected_rollback_a_validator_denies_a_header_that_it_signed` shows the denial.

**Failed attempt.** Every start adopted its peers' locks as binding. That ended the denial, and the random seeds passed, since a writer with [intents](../intents.md) needs no
denials. But `a_restarted_validator_denies_a_header_that_only_a_peer_signed`, the second run, failed. So plain restarts, such as an upgrade, would spread a lost header of an earlier release
or of a write in one round trip to more than f validators, and block its chain for good with no faulty validator.

## `ready` within the vote window

A validator votes for a blob, is rolled back, restarts and compares. Only then do the other signers vote, within the same vote window. It was `ready` without the fragment
until completion restored it: `within_the_vote_window_of_a_rollback_a_ready_validator_has_what_it_signed`.

Until those votes, only the app knows of the forgotten one, so the disk and all messages equal those of a plain restart. A start must therefore either wait until no peer can add a vote, or make the
peers refuse all earlier timestamps, which would let a liar refuse every write.

Asking the peers cannot replace the wait: an operator acts on `ready` later, and the other votes can come in between.

**Rejected attempt.** Every start waited for the vote window and twice the clock allowance before its second comparison. After a start of the whole network, no read could be not found
for that long, and four simulation tests failed, which need a new network to be `ready` sooner.

**Fix.** Only `ready` waits, for the third comparison (below). Votes, reads and denials do not. The first start after `--init` has no earlier vote, and does not wait.
A rollback to a snapshot from between `--init` and that start equals a second `--init`, which the fault model assumes that no operator runs:
`after_a_rollback_to_before_its_first_start_a_validator_is_ready_without_its_blob`.

**Cost.** A restart takes 40 s to `ready` by default, so a rolling upgrade of 100 validators, one at a time, takes over 67 minutes. After a restart of more than f, `app list` exits with 3 for those 40 s.

## Denials within the vote window

That validator also denied the blob. A denial concerns one instant, so asking the peers suffices. After a start it now denies a blob only if 2f peers have no fragment either. A third comparison ends that,
once the vote window has closed and 2f peers have resolved their votes until then. Whenever q validators lack a blob, each of them finds those 2f.

**Cost.** For about 40 s after a start, a denial takes one round trip among the validators. Beyond 200 blobs a second, it is withheld. Each start makes one more comparison.

**Test.** `within_the_vote_window_of_a_rollback_a_validator_denies_no_blob_that_it_signed`.
