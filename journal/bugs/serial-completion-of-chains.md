# A crashed app's acknowledged states were completed one at a time

An independent test of recorded histories found it with seven validators, 150 ms apart, two of them paused. An app crashed after 64 acknowledged states.
The last was readable after 31 to 36 s, instead of 15.

## Cause

Only the header after the head was completed, and each took a poll, the poll's grace period and a round of votes.

## Fix

If a header's round needed no upload, its completer goes on with its own overdue votes above it, without a poll. It runs their rounds together, in batches that double up to 32,
and submits the certificates in order. Voters already follow a chain of their own votes (S14). At the first failure it returns to one header at a time.

## Limit

That chain needs votes within the vote window. After a longer outage, and for ancestors, headers still take two round trips each.

## Test

`a_crashed_apps_window_of_states_is_completed_in_15_s_on_a_distant_network`. Before the fix, 15 of 64 states were certified by then.
