# Disk replacements erased the ancestors of a certified state

An independent test of the core found it with four correct validators, 0.3 s apart. An app certified about 200 states on three of them, and submitted every
hundredth certificate. After three disk replacements, each when all were `ready`, no validator knew the earliest states.

## Cause

Only its voters know the header of an ancestor that has no certificate, and they complete ancestors one at a time. An ancestor delayed a recovering peer
for a fixed 100 s, even while the completion of its run was making progress.

## Fix

An ancestor delays recovering peers until it is resolved, or until the completion of the top of its run is given up. The wait starts at the ancestor's first vote,
so the completion of its blob does not shorten it. Carrying ancestors in the catch-up was rejected: a liar could fill that list with headers that an app signed and nobody certified.

## Cost

Beside such an app, `ready` took several round trips for each ancestor, 251 s for 120 at 0.6 s, until they were [completed in batches](serial-completion-of-chains.md). The limit of overdue votes bounds their number.

## Test

`ancestors_delay_ready_for_as_long_as_their_completion_makes_progress`. Before the fix, the wiped validator was `ready` with 10 of 120 certificates.
