# A gateway's first app slowed its other apps

**Found by** the design of the gateway's pacing, and shown on real processes by an independent test.

**Symptom.** A second process with the key of a gateway's first app exceeded its quota. Another app's median latency rose from 11 to 260 ms.

**Cause.** A frame's app is unknown until it is read, so a connection's buffers and refused requests are charged to its first app. That app's
other connections used the same account.

**Fix.** Each app has two such accounts: one for connections with no other app, and one for shared connections. An account for each shared
connection was rejected: two keys would then buy any number of budgets.

**A second fix.** A process with the first app's key and a second one made its connections shared too. Now a shared connection whose account has another
connection's buffers or refusals moves to an idle account of its other apps. Each key still buys two accounts.

**A third fix.** The first app still named the connection's share of the scheduler, the pools and the connection limit. Beside 50 reading connections of that app, a shared connection got
524 reads a second, and they 19,556. Before each frame, it now moves to its app with the fewest other connections. Each key still buys one share.
That costs a pass over the connection's apps for each frame, while all of them have other connections.

**Tests.** `a_shared_connection_is_slowed_only_by_its_own_refused_requests` and
`an_unfinished_upload_of_the_first_app_does_not_block_a_shared_connection` fail without the first fix, `two_colluding_apps_do_not_block_a_shared_connection`
without the second, and `a_read_flood_of_the_first_app_leaves_a_shared_connection_its_share` without the third.
