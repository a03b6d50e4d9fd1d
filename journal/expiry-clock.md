# Whose clock judges expiry

**Problem.** A reader compared a certificate's timestamp with its own clock whenever a read failed. With the clock 8 h
ahead and a retention of 1 h, an outage read as `Expired`. The Alt-DA route turned that into 404, on which a rollup node
stops. The availability audit of the same reader skipped every live blob.

| Option | Verdict |
|---|---|
| Also require a quorum's denials | Rejected. Validators that catch up deny nothing, and a lost blob is denied too, so a wrong clock would still hide a loss |
| The `f + 1`-th highest time of the first `q` answers | Rejected. It is within the correct clocks, but `f + 1` wrong clocks expire live data, while the validators' own expiry withstands any number below `q` |
| The `q`-th highest time of the first `q` answers | Rejected. One faulty validator that answers first with time 0 suppresses every expiry |
| The `q`-th highest time, polled until it is within `clock_allowance` of the `f + 1`-th | Chosen |

The time comes from `GetStatus`, so the wire protocol did not change. A sample is shared for 10 s and advances with the
monotonic clock. It is taken only after a failed read on a network with a finite retention, and at the start of an
availability audit. Successful reads cost nothing more. The options were compared by argument, and by the cases in
`crates/certda-client/tests/reads/clocks.rs`; nothing was timed.

**Cost.** Without a quorum, expired data reads as `Unavailable`. A gateway test that expected 404 with all validators
killed had asserted the fault itself. It now waits until the validators drop the payload, and expects 503 without them.

**A second use.** Connections are bound to the network id, so a sample shows that a quorum accepts the reader's network
file. The gateway takes one before each 418. That does not catch the file of another *running* network. Only a network
tag in the commitment would, and released gateways could not read such a commitment.

`audit verify-export` is offline, and still uses the local clock.
