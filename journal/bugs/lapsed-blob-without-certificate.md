# After a change of the retention, validators waited for blobs that had expired

**Found by** independent tests of repair and of the operators' tools, on 0.3.0. A longer retention lowers every horizon, and so does a lock loss after a shorter one. Three things then went wrong.

| Effect | Cause | Fix |
|---|---|---|
| A validator was not `ready` for the whole longer retention, after a damaged byte, a lost segment, or no fault at all | A blob's index entry outlives its certificate, so it became missing. The check of lapsed blobs worked on stored certificates, and skipped it | The check works on the missing entries, with or without a certificate |
| Intact validators failed about 800 repairs each, and drained the backlog at 30 to 80 blobs a second | Each deleted blob was checked only after its own repair had failed | One deleted blob starts a check of the whole missing list, with one poll for each 1,024 blobs |
| After the seats were replaced, expired blocks read as unavailable, and audits failed | A state that has left the inventory becomes `last_expired` only when its segment is dropped, which the longer retention postponed. Peers served it, but did not confirm it | A peer also confirms an expiry from its stored state. A poll with too few answers is repeated, where it used to be ignored |

Dropping such a blob stays safe: it happens only if the claims and the silent validators together are fewer than k.

**Cost.** None while no repair of a lapsed blob fails.

**Tests.** `lapsed_blobs.rs` of the simulation has one for each row.

**Still open.** Of a backlog of about 500, each intact validator still fails 46 to 106 repairs, and is `ready` after 3 to 4 s. The cause is not known.
Starting the check at a failure, and not every 250 ms, changed little. Checking each page before any repair left 0 to 99 failures, mostly over 58, and was not kept.
So these blobs probably pass the poll, and lie at the boundary of the peers' deletion.
