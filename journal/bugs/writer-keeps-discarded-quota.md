# A writer kept the quota of a discarded grant, and a gateway never read a new grant

**Found by** two independent tests of amendments. The thief of an admin key had lowered a quota. After that key was replaced, 39 of 40 writes still got 429 until the gateway restarted. Replacing `grant.toml` had no effect either.

**Cause.** The writer ordered grants by their serial numbers alone, and validators by their admin keys first. The gateway read a grant only when it added the app.

**Fix.** Both use `compare_grants`, and the writer ranks its applied grant again in the latest epoch. If its quota delays it in a new epoch, it reads the grant at once, and not after up to 10 s. A gateway reads the grants in every scan, and presents a changed one.
It looks for a later epoch at most once in a scan. It used to wait up to 5 s for each directory with a discarded grant.

**Cost.** A scan reads one more file of each directory.

**Tests.** `a_writer_drops_the_quota_of_a_grant_that_an_admin_change_has_discarded` and `a_running_gateway_presents_a_grant_that_is_only_saved_in_its_directory`.
