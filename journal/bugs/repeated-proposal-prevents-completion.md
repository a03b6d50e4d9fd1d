# An app that repeated its proposal prevented completion, and its certified blob was lost

An independent test of the core found it, on four correct validators. An app certified a blob on three of them and hid the certificate.
Every 3 s it signed the blob again, 4.5 s ahead. No completion succeeded. Two disks were replaced in turn, each validator became `ready`
without its fragment, and the blob read as not found.

## Cause

1. Voters refuse to complete a proposal younger than 2 s, and each attempt took the holder's latest proposal.
2. Any failed round counted as inconclusive. After 60 s the vote was given up as if its holders were unreachable, though all delivered.

The second cause needs no repetition. Of seven validators, let one send invalid votes, one be cut off, and one be wiped and not yet voting.
Rounds then fail, and the wiped one became `ready` without a blob that it had signed.

## Fix

A goal selects the latest proposal when it is due, and keeps it until it is old enough: 2 s, plus the clock allowance after a failure.
Its certificate resolves the votes up to the selection. A later vote stays open and is completed next, so it gets its whole retention.

A failed round whose holders delivered, or a proof that awaits its certificate, restarts the 60 s. Two cases still time out, since no retry can help them:

- More than `f` voters find fewer than `k` claims, in a round for the blob or for its proof. A correct voter then cannot reach `k` holders.
- The proposal is ahead of the clock, which a liar can arrange through a lock that a recovering validator adopts.

| Option | Why not |
|---|---|
| A voter waives the 2 s for a blob that it has held for longer | Beside `f` liars the quorum needs the validators that hold nothing |
| Store the oldest proposal beside the latest | A new format. A fence can also forbid the oldest proposal of a header for ever, and allow a later one |

## Cost

A recovering validator waits without limit while a deliverable blob gets no quorum of votes. A proposal from a fast clock is completed up to the clock allowance later.

## Tests

`repair_tests/repeated_proposals.rs` in the simulation. All three tests failed before the fix.
