# Upgrading pending blocks to the writer without a log

## Problem

The three releases can stop with a block at any step of a write, and the new protocol has no log, denials or fences. The only
whole-network fixture had no pending block, so nothing showed that such chains continue.

## Fixtures

Each release's own writer and validators write them. A filter on the writer's transport stops each app at one step, and the generator checks
the validators' locks before they stop: 11, 16 and 20 scenarios. Records written by hand would only show what we believe a release stored.
One guess was wrong already: `synchronize()` of `43a83c5` reports a sequence as free without denials, and leaves a fence only when it posts.

## A logged block that no validator has heard of

| Option | Result |
|---|---|
| Finish it, as the old writer did | A stale log holds the rival of a signed header, and cannot be told from a current one. Signing it can split the locks |
| Post it as a new block after the takeover | Another writer of the app may have posted it or a different block since, and the files stay in a read-only directory. It could be doubled, or appear after `synchronize()` reported its sequence as free |
| Drop it (chosen) | It was never acknowledged, so the app repeats the call. `read_pending_blocks` returns the bytes to an app that has no other copy |

The log is still needed for one case: a header on one validator, whose blob has one fragment. With all validators up, the writer could drop
that header. With one down it cannot, and waits for the bytes.

## Checks

- With the log ignored, the apps with one lock get `PendingUnrecoverable` beside a stopped validator, in all three releases.
  With cancellations ignored, the cancelled block is certified. Both fail the tests.
- Once for each release, with its own binary: 7 validators and 16 apps were killed under load, and started with the new build.
  All 48 chains continued, `synchronize` took at most 0.44 s, and the audits found no equivocation. Half of the apps recorded their acknowledged blocks, and all were read back.
