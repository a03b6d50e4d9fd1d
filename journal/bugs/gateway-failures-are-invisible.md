# A gateway's failures reached no alert and no log

**Found by** an independent test of the code's assumptions, and by reading the code.

**Symptoms.** In an outage, apps that timed out before the gateway left no failure in `/metrics`. A revoked app's 403 fired no alert, and a lost quorum was not logged.
After a panic in the scan of app directories or in a subscription, the gateway would have gone on serving, with old tokens or silent streams.

**Causes.** A request was recorded after its response, and hyper drops it when its client leaves. Nothing polled the background tasks.

**Fix.** A guard records every request, with status 499 if it has no response. The alert and the status page count writes with 403 or 499. The gateway probes its quorum every 5 s, and logs each change.
It exits when a background task ends, and aborts on a panic in a task of its client, as a validator does.

The probe of `/ready` could wait behind an app's uploads, which would make a proxy disable a busy gateway. After 1 s it now also asks on the connection for reads.

**Cost.** One status request to each validator every 5 s.

**Tests.** `a_write_that_its_client_abandons_is_counted_in_the_metrics`, `a_forbidden_write_counts_as_failed`, `an_idle_gateway_logs_*`, `a_gateway_ends_when_a_background_task_panics`,
`a_gateway_stays_ready_while_only_its_connections_for_writes_are_slow`, and `alerts_test.yml`.
