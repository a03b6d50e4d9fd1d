# `--from oldest` passed on an export that began after retained blocks

**Found by** an independent test of the clients.

**Symptom.** After `--from 5`, a run with `--from oldest` on the same export exited with 0. No run had read blocks 0 to 4.

**Cause.** Only a numeric `--from` was compared with the export's start.

**Fix.** It is a usage error, unless every earlier block had expired at the first run. With a retention, an export of an earlier release does not show why it starts late, and is accepted.

**Test.** `from_oldest_is_refused_for_an_export_that_starts_after_a_retained_block`.
