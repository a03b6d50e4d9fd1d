# A gateway kept the key of a removed app

**Found by** a review of the design, by reading.

**Cause.** A connection pool had no way to forget a credential. It kept the secret key until a restart, and proved it on each new connection, where it counted toward the 32,768 apps.

**Fix.** The scan that removes an app removes its credential. Open connections keep the proof, so writes in progress finish. The app keeps its index, because a connection binds an index to one app.

**Cost.** A removed app's write in progress cannot use a new connection. A process still has 65,535 indexes in all, and a removed app counts on an open connection until that ends.

**Test.** `a_removed_apps_key_is_not_proved_on_new_connections`.
