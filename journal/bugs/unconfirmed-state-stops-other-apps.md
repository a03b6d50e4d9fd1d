# One unconfirmed old state stops a TypeScript reader of many apps (open)

**Found by** an independent reading of the [confirmations of old states](gateway-forges-old-certificates.md). The client's part is shown with a mock gateway. The validators' part was not run.

**Trigger.** A dishonest app reveals a state to one correct validator just before its epoch becomes old. Then f liars report that state to the gateway, so it has f + 1 holders and is served, but they do not sign for it or confirm it to their peers.

**Effect.** The confirmation fails. `followStates` retries it and yields no later event of any app, and `listApps` fails at that page. No wrong state is returned, and readers of other single apps are not affected.

**Cause.** The gateway serves an old state on unsigned answers, and the client verifies a chunk or a page as a whole.

**Fixes not tried.** The gateway could serve an old state to readers of many apps only once it has the signatures, and keep them for the client's request. Or the client could set that app aside and follow it on a second connection.

**Test.** `known_issue_an_unconfirmed_old_state_does_not_stop_other_apps` in `clients/typescript/test/following.test.ts`.
