# `verify-export` passed after a replay that found no quorum

**Found by** an independent test of the fixes to the audit commands.

**Symptom.** The replay exited with 3, and the check of its export with 0.

**Cause.** [The first fix](export-cut-short.md) recorded the range of each listed app, and this run listed none. A pending state was not recorded either.

**Fix.** The manifest records that its end is unknown, and a pending state counts as unverified.

**Test.** `an_export_fails_after_a_replay_that_found_no_quorum`.
