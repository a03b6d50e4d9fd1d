# The simulation let refused proof requests authorize a completion

A review of the simulation's checks found this. It is a gap in the check `unauthorized_completion`, and no bug of the validator.

## Cause

No app signs the blob of an invalid encoding's proof. When that blob became subject to completion, the check counted every `ProposeInvalidEncoding` and
`RenewProof` request as a signature, for any blob id and timestamp, even if all validators refused it. Votes in response to `RenewProof` were not checked.

## Fix

- A request counts only if an honest validator received it and did not refuse it, and an app proposed the invalid blob.
- A vote for a renewal needs a signed header, and passes the timestamp checks of that header's completion.

## Limits

A validator can log its vote and fail before it answers. So an unanswered request counts, and so does one refused with `StorageFailed`, `DiskFull`,
`ShuttingDown` or `CatchingUp`.

## Tests

`repair_tests/authorization_check.rs` in the simulation. All three tests fail with the earlier check.
