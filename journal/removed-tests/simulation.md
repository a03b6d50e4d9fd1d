# Simulation checks that changed for release 0.3.0

No test was removed. [The runs](../simulation-release-0.3.md) have the seeds. An [independent review](../independent-reviews.md) has a verdict on each, except the later change of `unauthorized_completion`.

| Check | Change | Why |
|---|---|---|
| `P4_no_progress`, weaker | With a lowered `fast_quorum`, the app also posts a pending block again if the Byzantine validators and the adopters together exceed `fast_quorum` - q. An adopter has lost data, reports the prepared intent, and has no fragment. Progress is still required within 15 s | The wait was a known issue, and is now in the fault model. With the default `fast_quorum` the check is unchanged |
| `P3_false_promise`, weaker | The answer of a seat's previous operator need not show votes of later epochs | Its successor cast those votes. Answers of different epochs never add up |
| `P1_unavailable`, weaker | A state with two or more true old certificates is read by sequence from all honest validators, instead of k. Its blob is still read from k | k validators with different copies [confirm no times](../old-certificate-times.md). P1 assumes that the correct validators are reachable |
| `unauthorized_completion`, weaker | A proof's blob also counts as signed if an honest validator has sent a request for votes on it. An app must still have proposed the invalid blob | The sender has its own vote, and only requests that honest validators received were counted |
| `stale_view`, stricter | `highest_locked_sequence` covers a state only if an honest answer to that read had an old head above the view's | It was accepted in every view from epoch 2 on |
| `forged_times`, new | In two of five seeds with leaked keys, the Byzantine validators sign true states with other timestamps and epochs, instead of forging heads | Seed 300026 catches the mutation `old-times-one-sided` |
