# Two seeds in which a takeover waits (open)

**Found by** 3,250 ordinary seeds and 3,000 with revocations, on `2e9bfa5`. Both fail `P4_no_progress`, with 7 validators and a lowered `fast_quorum`. Neither loses data or gives a wrong answer.
Later changes of timing gave both seeds other runs, which pass, so they reproduce only on that commit and have no test yet.

| Seed | What the log shows |
|---|---|
| 10469 | `fast_quorum` is 6. A `Prepare` reached three correct validators and a liar, and one of the three was wiped. Four promises then have the intent, three lack it, and two have a usable fragment, of the three needed. The wiped validator apparently adopted the intent again without its fragment, and so counts like a silent one. Whether a liar and a wipe can do the same with the default `fast_quorum` has not been checked |
| 502700 | Beside a silent liar, the takeover repeats `StoreBlob` for two expired candidates for all of 15 s. One call ends as `NoQuorum` and not as `PendingUnrecoverable`, so the app supplies no bytes. The cause is unknown |
