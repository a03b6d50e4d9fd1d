# A vote without its fragment, and `ready`

## Problem

Eight of 100,000 seeds failed `healing_not_ready` with "restoring fragments: 0 of 1": 9964, 47493, 54356, 55841, 72330, 77942, 81081 and 83829.

In each, a validator had an unresolved vote of its own and lacked its fragment. Six had had a bit flipped. In 54356 and 72330 the only
disk faults were torn writes, after which the replay keeps the intact records of the torn group. Each network had a silent or lying validator,
which can keep a blob with fewer than `k` holders from being either completed or ruled out.

Such a vote is given up after 60 s, and then delays no recovering peer. Its lost fragment still delayed the validator's own `ready`, without limit.
That was deliberate (`completion.md`, "What still waits"), and a test asserted it. It is a defect all the same:

- The fault model bounds the wait after a loss by the vote window plus 60 s, and these runs stay within `f`.
- A validator that lost its whole disk, the vote included, was `ready` after that wait. One that lost a single fragment never was.
- A validator counts among the `f` until it is `ready`, so one abandoned upload and one silent peer could make a second validator count as faulty permanently.

## Options

| Option | Outcome |
|---|---|
| Exempt the case in the checker | Rejected: it is within the fault model |
| Settle the vote when it is given up | Rejected: the validator would deny a blob that it promised, and stop trying to complete it |
| A given-up vote leaves `ready` and `repair_backlog` only | Chosen. The vote is still retried and never evicted, and its blob is never denied |

The argument is the one for a wipe. A certificate has `k` correct holders besides this validator, and one that stays unreachable for 60 s while a quorum answers counts among the `f`.

The test that asserted the unlimited wait now asserts no `ready` for 60 s, `ready` from 90 s, no denial at any time, and the fragment's return once the blob has enough holders.
The eight seeds are in `seeds_that_once_failed_pass`.

## What still waits

That a vote was given up is not stored, so each start waits again, for as long as the vote is unresolved.
