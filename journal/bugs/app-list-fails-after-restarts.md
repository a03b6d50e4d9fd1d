# The list of apps failed for 40 s after a restart of more than f validators

**Found by** an independent test of the manual, on 0.3.0. `app list` and `GET /v1/apps` timed out while writes and reads worked.

**Cause.** A validator reported its usage only when `ready`. After a restart, that waits for the vote window, in which peers can still complete a certificate with its earlier vote.
The usage does not need that wait, since a blob counts only once its certificate has reached the validators.

**Fix.** A validator also answers once it has compared its inventory, has an agreed time and lacks no fragment.

**Rejected:** a list with null for the usage. A billing program that adds the figures would count that as zero, where it now retries.
So the list still fails while more than f validators really lack fragments.

**Cost.** None.

**Test.** `the_usage_after_a_restart_does_not_wait_for_the_vote_window`.
