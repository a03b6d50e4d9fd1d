# A `--to` before an export's start passed

**Found by** an independent test of the audit commands.

**Symptom.** `audit replay --to 1` on an export that starts at 3 exited with 0, and had verified nothing.

**Cause.** Only `--from` was compared with the export's range.

**Fix.** It is a usage error.

**Test.** `a_range_before_the_start_of_an_export_fails`.
