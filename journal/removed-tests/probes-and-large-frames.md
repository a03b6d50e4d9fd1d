# Tests that changed beside the probes and the rebuild

| Test | Change | Why |
|---|---|---|
| `an_outage_causes_no_backoff_and_its_probes_end` | It looks for `Ping` instead of `GetStatus` | That is the probe now |
| `a_large_frame_is_read_beside_peers_that_never_finish_theirs` | Its frame of the same size holds the receiver's fragment five times, instead of five validators' fragments | A validator now verifies repaired fragments before it looks them up, and so refuses another's |
| `known_issue_false_reports_*` | A further source reports the invalid blob first | It shares its setup with the new test of an admitted app's report |
| `signing_leaves_nothing_on_the_stack_that_depends_on_the_key` | It signs with the keys A, B, B and A, and reports a word that follows the key | It failed once on `f6d4da70` and `f6d4da90`, which we take for the lower half of a heap address. Signing is deterministic, so a secret repeats. Without the zeroizing of the stack, it still fails. It later failed in every build without incremental compilation: the word was half of the key's own address, 32 bytes apart for the two keys. Both keys now sign from one address |
