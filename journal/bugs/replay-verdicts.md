# A replay passed without a block, and ranked its exit codes wrongly

**Found by** an independent test of the audit tools, except for the last row, which a test of the manual found.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With a clock two days ahead, `--since 10m` verified nothing and passed | The age counted from the local clock | It counts from the validators' time, and a later time than theirs is refused | `an_unknown_app_or_a_start_beyond_the_head_does_not_pass` |
| A `--from` after the head, a follower of an unknown app and an export without blocks passed | No error was recorded, and that sufficed | Each exits with 4 | The same |
| An incomplete replay with a finding gave 5, not 3 | Findings came first, since an equivocation can leave a state pending for ever | Only that app's pending state ranks below findings | `a_finding_does_not_hide_an_incomplete_replay` |
| A start above the head omitted an equivocation | The read of the predecessor failed first | The proof is delivered before that read | `an_equivocation_that_leaves_the_head_pending_*` |
| An interrupted replay gave 1, and ignored signals while its output was full | The thread that polls signals also writes | It gives 3, and a task ends the process after 5 s of a full output | `a_signal_ends_a_replay_whose_output_is_full` |
| `verify --blob` with a range proof called the genuine block false | An unsupported argument was reported as a mismatch | It uses the proof's certificate, and gives 2 for other proofs | `a_proven_range_verifies_offline` |

A range that the validators show to be empty still passes: an idle app under `--since`, an app without states, or a chain that has wholly expired under `--from oldest`.
Its required blocks are all covered, and a periodic audit of all apps would otherwise always fail.

**Cost.** A replay reads the validators' time before the apps, which takes one more round trip at its start.
