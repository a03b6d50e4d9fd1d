# A crashed app's acknowledged states were completed one at a time

An independent test of recorded histories found it with seven validators, 150 ms apart, two of them paused. An app crashed after 64 acknowledged states.
The last was readable after 31 to 36 s, instead of 15.

## Cause

Only the header after the head was completed, and each took a poll, the poll's grace period and a round of votes.

## Fix

If a header's round needed no upload, its completer goes on with its own overdue votes above it, without a poll. It runs their rounds together, in batches that double up to 32,
and submits the certificates in order. Voters already follow a chain of their own votes (S14). At the first failure it returns to one header at a time.

## Ancestors

A voter needed the certificate of an ancestor's successor, so 64 ancestors took 48 s at a round trip of 0.3 s. The completer now first sends their headers (`ProveAncestors`).
Each voter follows their hashes down from a certificate, and the rounds then run in the same batches.
Following the voter's own unresolved ancestors needs no message, and was rejected: beside `f` liars, the quorum needs validators that never saw the headers.

## Old headers, and blobs on fewer than `q` validators

Both still took their rounds one at a time: 21 s and 50 s for 64 states at a round trip of 0.3 s, in the simulation.

- Open: a lock has the app's timestamp, so voters follow no chain after the vote window. Counting their vote in a completion [lost states](late-vote-supports-descendant.md), and was undone.
- The completer polls for a batch's blobs together, and retrieves up to 4 MiB of them at once. A larger blob is still completed alone, which bounds the memory.
- A voter waits up to 1 s for the vote on the predecessor, since uploads finish out of order. No batch starts after 10 s, so that other apps get their turn.

Two windows of 100 ancestors took 10 to 48 s in the simulation, at a round trip of 0.4 s beside two silent validators of seven: on 3 or 5 holders, with or without an outage of 60 s
and a retention. None was lost. `hundreds_of_overdue_ancestors_*` keeps the slowest case.
Short runs of ancestors share no batch: of 240 states with every second or fifth certificate submitted, the rest took 100 to 120 s. None was lost, with a retention of 300 s either.

## Test

`a_crashed_apps_window_of_states_is_completed_in_15_s_on_a_distant_network`. Before the fix, 15 of 64 states were certified by then.
`a_window_of_ancestors_is_completed_in_15_s_on_a_distant_network`, `ancestors_on_k_validators_are_completed_in_15_s_on_a_distant_network` and `a_liar_cannot_prove_the_rival_of_an_ancestor`.
`known_issue_a_window_of_states_from_before_an_outage_*` and `a_window_of_states_on_k_validators_*`.
