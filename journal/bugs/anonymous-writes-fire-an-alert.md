# Anonymous writes counted as a gateway's failures

**Found by** an independent test of the gateway, after writes with status 403 had begun to count as failed.

**Symptom.** One `POST /put` without a token made the status page report failed writes. It also entered the numerator of the critical alert `CertdaGatewayFailing`, which is 100% on a gateway without other writes.
Writes with a wrong token entered the denominator, so they could hide an app's failures.

**Cause.** `forbidden_origin` and `app_not_held` need no token, and have the status of `revoked` and `key_replaced`.

**Fix.** A write that gets 401 or `forbidden_origin` has the label `access="unauthorized"`. So does one that gets `app_not_held`, unless its sender may write for every app.

**Cost.** An app that has only its own token fires no alert once its directory is removed, because the gateway then cannot tell it from an anonymous client.

**Test.** `an_unauthorized_write_does_not_count_as_failed`.
