# The shortened `abandoned-uploads` test exceeded the fault bound

**Found by** CI on a busy machine: two wiped validators were `ready` without a hidden blob, which never spread.

**Cause.** `1adf4fe` had cut the test from 7 validators to 4, which left it one liar and one wipe with f = 1. A blob that is hidden on the liar and two others then has
one fragment left, of the two that it needs. The failing run's directory was not kept, so that its blob had those signers is inferred.

Recoveries of 60 to 70 s came in about half of the runs. Debug logs showed their cause: the app that abandons uploads on k validators had drawn the liar, which claims
each blob and never delivers. That is the [documented wait](../../docs/fault-model.md#what-still-waits).

**Fix.** The test has its 7 validators and 6 wipes again, and takes up to 8 minutes.

**Test.** `abandoned_uploads_delay_neither_repair_nor_hidden_blobs`.
