# Which pending states the promise check accepts

## Problem

[The check for completion](promise-check-completion.md) made two exceptions: an availability audit may exit with 3 for pending states, and a lost header may
stay pending. All 60 audits of one run relied on the first. A reviewer who had written none of the check compared both with the fault model.

## Verdict

Both exceptions are needed, since the fault model lets rival locks and an unreplaceable header wait. Both were wider than that.

| What passed | Now |
|---|---|
| An audit that listed any app that was not honest, at any sequence and for ever: a hidden chain that was never completed, or an app id that does not exist | Only `equivocation` and `forked-chains` may stay pending, at the rivals' sequence. Other attacks have the publication limit |
| A product whose audit never exits with 0. An equivocation was the first attack of each run | The up to three rival attacks of the first 45 s start at 45 s. Their number is the same. The audits before them may list nothing but a lost header, and at least one must exit with 0 |
| An audit that exited with 0 and reported unavailable blobs or pending states, one that checked no blob, or one with another exit code than 0 or 3 | The exit code must agree with the report |
| Any `unavailable` head or replay of a dishonest app, because the command line gives `pending` the same exit code | Only the message `pending`, under the same rule as for audits |
| A lost header that stayed pending, or a write that failed, although k correct validators held the blob. One Byzantine validator excused every loss with 3 or more holders of 10 | Validators must complete such a header, so it has no exception |
| A read that only overlapped the app's recovery, and gave up as pending long after it | The header must still be lost within 2 s of the read's end |

Each row has a violating case in `tests/`. The converse, that an audit lists every state that is pending, is not checked: whether a rival is
pending depends on which q validators answer. `check_heads` and `check_publication` cover a hidden certificate that a head or a replay omits.

The first version of the second rule was wrong, and failed part 2: both early audits listed a lost header that was on 3 validators while 3 others were wiped, which the
fault model permits. An added audit at 3 s precedes every fault.

## Part 2 by itself

Part 2 failed when it ran last: its replaced validator was `catching_up` at the end, 31 s after its start. The check was wrong. S10 forbids that validator to vote
for 40 s, and `check_abstentions` fails a run in which it does. In the whole schedule it has the 240 s of `check_recovery`. So the load now continues until
every disk loss has had that limit, which lengthens part 2 from 635 to 843 s if it is the last, and changes no other run.

## Later change

Rival headers are now [their app's result](bugs/equivocation-fails-every-audit.md), with exit code 5, and the check requires that.
