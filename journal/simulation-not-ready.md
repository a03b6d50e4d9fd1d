# A vote without its fragment, and `ready`

## Problem

Eight of 100,000 seeds fail `healing_not_ready` with "restoring fragments: 0 of 1": 9964, 47493, 54356, 55841, 72330, 77942, 81081 and 83829.

In each, a validator has an unresolved vote of its own and lacks its fragment. Six had a bit flipped. In 54356 and 72330 the only
disk faults were torn writes, after which the replay keeps the intact records of the torn group. Each network has a silent or lying validator,
which can keep a blob with fewer than `k` holders from being either completed or ruled out. That cause is inferred from the code and the traces; the holders were not counted.

The validator then stays `repairing` until that peer answers. It votes, repairs and serves meanwhile. The wait has two costs:

- A validator that lost its whole disk, the vote included, is `ready` after the vote window plus 60 s. One that lost a single fragment is not.
- A validator counts among the `f` until it is `ready`, so one silent peer can make a second validator count as faulty.

## Options

| Option | Outcome |
|---|---|
| Settle the vote when it is given up | Rejected: the validator would deny a blob that it promised, and stop trying to complete it |
| After 60 s, take the vote out of `ready` and `repair_backlog`, but keep retrying it | Built as `fd2041e`, with which all eight seeds pass, and **reverted**. A validator that lacks a blob that it promised must show that, and must not be `ready`. `b6faf5a` made the same change after a failed check, and was undone for that reason |
| Make the checker expect the wait, where it counts fewer than `k` correct holders of that vote's blob | Not built. It relaxes a check, so it needs an independent review |

The product keeps the wait beside a silent validator. [Counting the holders](bugs/lost-fragment-prevents-ready.md) showed that the other cases need none.

The argument for the reverted option is the one for a wipe: a certificate has `k` correct holders, and one that stays unreachable for 60 s while a quorum
answers counts among the `f`. Adopting it would change what `ready` promises.
