# A block that got a final error was certified later

Found by independent tests of the SDK and of the gateway.

**Symptom.** On a nearly full disk, a 2 MiB block got the non-retryable `Log` error, or status 500. Every smaller block then failed too. Once
there was space, the refused block was certified without a request, and its substitute got `Conflict`.

**Cause.** The unlogged header stayed in the window, so each later call tried to log it first. `Refused` had the same flaw: it was final, but its
signed header stayed in the log, and was certified once the validators accepted the grant.

**Fix.** A failed log write discards the new headers, none of which has a signature. The error is the retryable `LogWrite` (503, exit code 3), because a failed sync
can leave the record on the disk, and because it also ends the calls in flight. `Refused` is retryable while a header is pending.

A replacement used to end the [range of replacements](../writer-window.md#after-a-lost-log) when it entered the window. It can now be discarded, so it does that once it is synced.

**Not chosen.** Erasing the record would allow a final error, but the erasure can fail too, so callers would need both results.

**Cost.** A client that retries on `is_retryable()` now keeps retrying on a full disk.

**Tests.** `a_block_that_the_log_cannot_hold_is_discarded_and_blocks_no_other`, `a_failed_sync_that_leaves_its_record_is_an_unknown_outcome`,
`the_refusal_of_a_signed_header_is_an_unknown_outcome`.
