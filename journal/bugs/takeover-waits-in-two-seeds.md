# Two seeds in which a takeover waits

**Found by** 3,250 ordinary seeds and 3,000 with revocations, on `2e9bfa5`. Both fail `P4_no_progress`, with 7 validators and a lowered `fast_quorum`. Neither loses data or gives a wrong answer.
Later changes of timing gave both seeds other runs, which pass, so they reproduce only on that commit. The first is now [explained and tested](../simulation-release-0.3.md#the-adopted-intent), and the fault model lists it.

| Seed | What the log shows |
|---|---|
| 10469 | `fast_quorum` is 6. A `Prepare` reached three correct validators and a liar, and one of the three was wiped. Four promises then have the intent, three lack it, and two have a usable fragment, of the three needed. The wiped validator apparently adopted the intent again without its fragment, and so counts like a silent one. Whether a liar and a wipe can do the same with the default `fast_quorum` has not been checked |
| 502700 | Beside a silent liar, the takeover repeats `StoreBlob` for two expired candidates for all of 15 s. One call ends as `NoQuorum` and not as `PendingUnrecoverable`, so the app supplies no bytes. Probably the cause below |

## Fixed: a timeout that hid the missing blob

Of 16,000 further seeds on `5dd6cb8`, only 6804 failed, with the symptom of 502700 and no liar. A takeover starts over after half of the retention, which in both seeds was just under the timeout.
So every call timed out while the new promises were in flight, and reported that no validator had responded. The writer now keeps the earlier takeover's `PendingUnrecoverable` until the next one gets further.
Two wrong guesses came first: that a retrieval cleared the validators' refusals, and that the two events fell on one instant. `seeds_that_once_failed_pass` has the seed.
