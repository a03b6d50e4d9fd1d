# An honest app with an incomplete log got an equivocation finding

Found by the [fault tests](../fault-tests.md) for a lost directory, and by an independent test of the clients for a damaged log. Fixed, except for the write in one round trip.

**Symptom.** A header reaches one validator, and its log record is then lost. That validator is slow or unreachable when the app restarts, so the writer signs
an ordinary rival header. `audit replay` exits with 5 for ever.

**Cause.** The writer signs replacements only if it has evidence of a lost log. Its only evidence was a view that the log disagreed with.

**Fix.** A writer learns every header that may be signed from a quorum's [intents](../intents.md), and finishes it. Equivocation proofs keep their format and meaning.

For headers without intents, the log gives evidence. The next 64 states are replacements if:

| Evidence | Catches |
|---|---|
| A record fails its checksum, or a slot that was written has no record | Bit flips and truncation. A torn write looks the same |
| The files' inodes or creation times differ from those in the latest record | A restored or copied directory, a missing file |
| The log is empty, and the `new-app` file that was created with the key is gone | A directory or log that is lost during the first state. That case failed `killed_apps_neither_equivocate_nor_block_their_sequence` once, on a busy machine |
| A file's modification time differs from its change time | A restore in place that preserves times, and also `chmod` and `chown` |

Those 64 states take four round trips each and are [not pipelined](replacements-are-not-pipelined.md).

**What remains.** For an app that writes in one round trip, two cases leave no evidence: a snapshot rollback (a restored `new-app` file is one), and an appended
record whose magic is destroyed.

| Attempt | Result |
|---|---|
| Every start signs its first 64 states as replacements | Fixes every case. But a replacement needs the denials of its own sequence and cannot be pipelined, so every start loses the write in one round trip, and the documented window. About 40 of the writer's 101 tests failed, among them those of 100 blocks a second and of reaching the quota |
| Only sequence 0 is always a replacement | Fixes a loss during the first state if the first block differs. An app that repeats its first block, and then differs, still meets the lost successor. Every new app's first posts lose their pipelining: 15 more tests failed |
| Collect the 64 denials at the start | Not built. A denial of a later sequence fences the earlier ones, and each `certda post` would cost every validator 64 votes |
| Sign first states as replacements with empty denials | Rejected. A dishonest app could then equivocate without a finding |

A round in each proposal, with only headers of one round counting as a proof, would cover those two. It would also let a dishonest app avoid every finding.

**Tests.** `a_snapshot_rollback_of_the_log_causes_no_equivocation`, `an_appended_record_without_its_magic_causes_no_equivocation`, and the tests in `certda-client/tests/writes/stale_logs.rs`.
Two tests named `known_issue_without_intents_*` are expected to fail.
