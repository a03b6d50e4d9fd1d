# A resumed `replayBlocks` passed a chain that was not the head's

**Found by** an independent test of the audit tools.

**Symptom.** A gateway served blocks that retired keys had signed, and then failed. The replay resumed at an honest gateway, whose head had the same sequence, and ended without an error.

**Cause.** Only yielded blocks were compared with the head, and a replay that starts at or above the head yields none.

**Fix.** The replay first compares `after` with the app id and the head. It fails with `broken_link` if the head is another state, lower or absent.

The same test reported three smaller faults, which are fixed too. A follower's `signal` did not end a wait for amendments. A resumed stream of all apps repeated `onExpired`.
The ledger's auditor printed "all roots match" for an unknown app id, and now exits with 4.

**Cost.** None.

**Tests.** "a resumed replay fails unless its start is on the chain of the head" and the two after it in `clients/typescript/test/following.test.ts`, and "the auditor does not pass an unknown app" in `examples/ledger`.
