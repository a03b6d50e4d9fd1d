# A holder that votes for the replacement: two forks

## Problem

A liar can deny a lost header X and then withhold its vote from the replacement Y. X's holders never vote for Y, so an honest app is
[blocked for good](simulation-100000-seeds.md) (seed 28502).

## The rule that was tried

A validator votes for Y, with denials at timestamp T, if each of its other binding locks at that sequence and above is `Own` and was signed at or before T.
A vote in a completion makes the lock `Repeated`, which never yields. The patch is in [experiments/replacement-votes](../experiments/replacement-votes/README.md). The argument was:

1. `q` denials at T rule out every certificate with a timestamp up to T. A correct validator is in both quorums, and either its lock refuses the denial or its fence refuses the vote.
2. A detected loss changes nothing, because the full pass begins after T has left every vote window.
3. An `Own` lock bounds the timestamps of its votes. So those votes are *void*: no certificate holds them.

A model check at n = 4 passed, with a dishonest app, a liar, chains, wipes and restores. Two reviews by models that had written none of the code then each found a fork. Neither was run on a network.

## First fork: an upgrade or a torn write

Step 3 is false. A vote replaces a `Loss` lock with an `Own` one, and two paths made a `Loss` lock without the wait of a full pass: the migration of a version 1 lock, and the
demotion of a lock in a torn write, which was tried beside this rule.

With denials at T, validator V signs a hidden certificate of X after T, and its lock becomes `Loss`. The app replays a signature of X from before T, and the lock becomes `Own` at that time.
V then votes for Y, which beside f liars gets a certificate too. The repair was to make such a lock `Repeated`.

## Second fork: a damaged fence record

Step 2 needs the loss of a fence to be detected, and a fence was no lock record.

With n = 4, validators U and W and a liar deny at T. A bit of W's fence record flips before the next checkpoint, and W restarts within the vote window. Its replay reports no loss of locks, so it votes at once.
V, W and the liar certify X at T. V counts its vote as void, so V, U and the liar certify Y. The repair was to make a fence a lock record.

## Decision

The rule is left out, with both repairs. It cures only a hang, and makes P3 depend on fences, on timestamps and on every path that changes a lock. The model check had neither
fault, so its pass says little about a third. Without the rule, P3 does not depend on denials, and a damaged fence needs no full pass.

`replacement_forks.rs` in the store's tests runs both cases, and asserts that the holder refuses Y. Both tests fail with the rule as it was before the repairs.

The second review also found a [stale head after an upgrade](bugs/stale-head-after-upgrade.md).
