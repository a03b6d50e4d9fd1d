# `verify-export` of two exports overlooked the first one's lost part

**Found by** an independent test of the audit commands.

**Symptom.** It exited with 0 although the first export lacked its oldest part, and with 5 for two intact exports of different apps.

**Cause.** Each manifest replaced the earlier one's list of apps, and was compared with the apps of all earlier paths.

**Fix.** Every manifest's list is kept, and a manifest is compared with the apps that it lists or that its parts extend. An earlier independent check had found two related cases,
which now exit with 4: a directory of parts that lacks its first, and a `--from` before the first block present.

**Tests.** `each_of_several_exports_is_checked_against_its_own_manifest`, `an_archive_that_lost_its_first_part_exits_with_4`.
