# An export with `--since TIME` failed after one retention

**Found by** an independent test of the audit tools.

**Symptom.** On a network with a retention, a periodic `audit replay --since TIME --output-dir DIR` worked until the validators had deleted the export's first state.
From then on every run exited with 2 and asked for another directory, although the export was complete. That code also hid the 4 of missed blocks.
An export that had no block yet moved its start to sequence 0, and counted the blocks before `TIME` as missed.

**Cause.** Each run searched for `TIME` again. Among deleted states the search returns the earliest possible sequence, which the replay took for an earlier start than the export's.

**Fix.** The manifest records, for each app, the earliest `--since` that has started at the export's start or later. A run with that time or a later one does not start before it.
An earlier time is still refused, because its blocks may be missing.

**Cost.** The manifest has one more optional field. An export of 0.3.0 whose first state is already deleted has no such record, and resumes without `--since`, as the error now says.

**Test.** `an_export_resumes_with_its_start_time_after_its_first_blocks_have_expired`.
