# A submitted state of an old epoch could not be audited

**Found by** an independent test of the auditor's tools.

**How it showed.** After two amendments, an app submitted a hidden state. Validators refused the relay, so the evidence never got a state certificate, and the invalid ancestor settled.

**Cause.** The contract ends an epoch by time, and validators after two amendments. `check-pending` saved only what validators served.

**Fix.** `check-pending` and `calldata challenge-ancestor` take the certificate as `--submitted`. The former reads that state's block too, and fails unless it has the header of every ancestor above the head. The contract now refuses to take an old state, but that alone is no fix: the amendments can follow the submission.

**Cost.** The auditor has one more argument to pass.

**Test.** The third and fourth games of `contracts/test/settlement-game.test.ts`.
