# The status page reported a halt at every amendment

**Found by** an independent test of the gateway. When an amendment took effect, an idle gateway's `/v1/status` and page said "No quorum: writes are halted" for 2 s, although writes worked.

**Cause.** A validator in another epoch refuses `GetStatus`, and the snapshot counted that refusal as no answer. `certda status` repeated its query after a new epoch, but not for a validator that was a moment behind.

**Fix.** Both repeat the call for up to 2 s while the two sides are in different epochs. The refusal itself makes the side that lags receive the amendment.

**Cost.** A validator that stays in another epoch delays `certda status` by 2 s.

**Test.** `the_status_of_an_idle_gateway_reports_no_halt_at_an_amendment`.
