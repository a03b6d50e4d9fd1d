# After a restart, state posts ran two at a time

**Found by** an independent test under load.

**Symptom.** 300 apps' `PUT /states` for blobs of 4 KiB took up to 18.8 s, at 50 ms from the validators.

**Cause.** A certificate has no size, so a blob that the process had not posted was charged as a largest one.

**Fix.** A post that has to wait for that reservation meanwhile requests a fragment, and moves to the small budget if its header shows a small blob. The same run took at most 1.0 s.
The request uses the readers' connections and budget, and the post never depends on it, so readers cannot delay it further.

**Cost.** Such a blob's fragments are requested twice. A blob above 1 MiB still counts as a largest one.

**Tests.** `a_state_for_a_small_blob_from_before_a_restart_needs_no_large_budget`.
