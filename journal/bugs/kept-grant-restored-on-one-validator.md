# A kept grant was restored on one validator, which hid that the others refused the app

**Found by** an independent test of amendments. A thief of the admin key had revoked an app, and the amendment kept the app's grant. `app list` showed the app as admitted, and every write got `revoked`.

**Cause.** A validator remembered only the first grant that it had seen since its start. One that restored the kept grant told no peer, and a listing reports the highest grant of any answer.

**Fix.** A validator also remembers the grant of the app's last authentication, and forwards a grant that it restores. The [comparison of grants](validator-misses-published-grant.md) covers
a validator that had the kept grant all along. The runbook publishes every kept grant.

**Cost.** One more grant in memory for each app that has presented a second one.

**Test.** `a_kept_grant_that_one_validator_was_shown_last_is_restored_on_all`.
