# `--compare-heads` compared only sequence numbers

**Found by** an independent test of the audit tools.

**Symptom.** It passed an export that listed retained blocks as expired, and a chain that retired keys had signed. It failed a complete export whose first blocks had expired.
One pending head ended it with exit code 3, before it named an equivocation. It passed an unknown `--app-id`.

**Cause.** It took the export's ranges as true, and a certificate that validators still keep as retained. `--max-lag` looked at the first missing state only, although timestamps need not ascend.

**Fix.** The comparison passes by coverage. The last header of each run of exported blocks must equal the validators' header, or the one that their next state links to.
Each required state that the export lacks must have expired by the validators' time, or be within `--max-lag`. An app that only the export knows is compared too.
A read error is recorded in its app's row, and the command ranks all results: 5, then 3, then 4.

**Cost.** It reads the certificates of all states within `--max-lag`.

**Tests.** `the_comparison_with_the_heads_refuses_another_chain`, `a_false_expiry_fails_*`, `an_export_of_all_retained_blocks_passes_*`, `max_lag_applies_to_every_missing_state`
and `an_equivocation_that_leaves_the_head_pending_*`.
