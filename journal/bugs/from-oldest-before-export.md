# `--from oldest` passed on an export that began after retained blocks

**Found by** an independent test of the clients.

**Symptom.** After `--from 5`, a run with `--from oldest` on the same export exited with 0. No run had read blocks 0 to 4.

**Cause.** Only a numeric `--from` was compared with the export's start.

**Fix.** It is a usage error, unless every earlier block had expired at the first run.

**Test.** `from_oldest_is_refused_for_an_export_that_starts_after_a_retained_block`.

**A second find.** An independent test of that fix showed the same for an export that `43a83c5` began, with a retention. Its manifest has no request, which read as
a start at 0. The export's own first sequence now counts: `from_oldest_is_refused_for_a_version_2_export_that_starts_after_a_retained_block`.

**A regression.** That fix first refused every such export. The next independent test showed that `43a83c5` also starts late with `--from oldest`, whose own command then no longer resumed.
The first run now asks the validators whether the earlier states have expired. If not, it still continues the export, and then exits with 2:
`from_oldest_resumes_a_version_2_export_that_starts_after_expired_blocks`.

**An interrupted search.** Another independent test killed that first run within a second, and `--from oldest` was then refused for ever. The repeated search kept the first run's time,
for which the validators had deleted the evidence. An unfinished search before an export's start is now repeated at the present time, and only a finished one refuses the option:
`from_oldest_resumes_a_version_2_export_whose_first_search_was_interrupted`.
