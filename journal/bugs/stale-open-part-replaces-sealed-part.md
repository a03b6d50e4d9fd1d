# A resumed replay replaced a sealed part with a stale copy

**Found by** an independent test of the audit tools.

**Symptom.** A backup that is updated without deletions has both `part-N.open` and the later `part-N.tar`. A replay in it replaced ten blocks with one, and exited with 0.

**Cause.** The recovery of an interrupted seal renamed any file with the open name, and `verify-export` preferred that name too.

**Fix.** One predicate, `is_rename_pending`, holds only if no sealed file exists and the open one is a whole part. The second condition matters once the sealed part is archived.
A rename never replaces a file. In a backup of hard links, the open part may be the original's sealed one, so a replay copies an open part that has several links before it truncates it.

**Cost.** That copy, once for each start.

**Tests.** `a_stale_open_part_never_becomes_a_sealed_one` and `a_replay_in_a_copy_of_hard_links_does_not_change_the_original`.
