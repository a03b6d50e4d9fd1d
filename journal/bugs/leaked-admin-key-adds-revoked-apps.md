# A liar with an earlier admin key added any number of revoked apps

**Found by** reading, when the change of the admin key was built.

**Cause.** A discarded grant shows that its app was once admitted, so validators stored one from any peer. The thief of that key can sign such grants for ever.

**Fix.** These rules apply to a discarded grant of an app of which the validator has neither a grant nor a head.

| It arrives with | The validator |
|---|---|
| A question for a claim | Claims nothing, and stores nothing |
| A completion, or the proof of an invalid encoding | Stores it once f + 1 peers report a grant of the app. Every certificate has that many correct signers |
| The pass of an intact validator, or a comparison of grants | Ignores the app. It has cast no vote for it |

**Cost.** One poll of the peers for such a completion. A validator that has missed such an app refuses its grant as invalid, and not as revoked.

**Open: the recovery of a lost disk.** That validator still takes such an app from one peer. The premises are that it must recover from 2f + 1 peers, and that a later grant may revive the app.
With V0 recovering, these two runs give it the same answers:

1. V0, V1 and the liar V2 certified the app's first header, and the certificate is hidden. V1 reports the lock, V2 denies it, and V3 never saw the app.
2. The liar V1 has invented the app, and the correct V2 and V3 do not know it.

In the first run V0 must keep the lock, or it can vote for a rival after the revival. Telling the runs apart needs an amendment that lists every admitted app, which changes its format,
and still lets the thief add apps before the draft. The invented apps now stay on that one validator, and on those that later recover from it.

**Review.** An independent review agrees that the two runs cannot be told apart with f liars. Dropping the app and asking again at its revival is no way out, since successive recoveries would drop every copy of the lock.
The harm could be bounded, though: an app that 2f + 1 peers deny has no certificate, so a validator could delete it whenever fewer than f peers lie or are silent. That was not built.
A validator that had missed such an app still repaired its blobs, in a test with real processes.

**Tests.** `a_leaked_earlier_admin_key_adds_no_app_to_an_intact_validator`, and `known_issue_a_leaked_earlier_admin_key_adds_revoked_apps_during_a_recovery`.
