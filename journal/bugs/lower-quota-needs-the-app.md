# The admin could not lower a quota without the app

**Found by** a comparison of the documents: the runbook for filling disks offers lower quotas, and only an app could present a grant.

**Fix.** `certda app publish` sends a grant to all validators with the new request `SubmitGrant`. The admin's signature authorizes it, and
each request waits for the penalty of anonymous work. A quorum suffices, since every certificate needs one of its correct members. A grant that
catch-up stores now also applies to an app that is already connected. An old validator refuses the request, so a quorum must be upgraded first.

**Not changed.** An app can still fill the disks within a quota that is too large for them, until the admin acts.

**Tests.** `a_published_grant_lowers_the_quota_without_the_app` and `only_the_admin_can_lower_the_quota_of_a_connected_app`. Neither the
command nor the request existed before.
