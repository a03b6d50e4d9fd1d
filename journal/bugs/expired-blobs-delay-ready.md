# Expired blobs kept a recovering validator from `ready`

Independent tests of the store and of the operator's procedures found it. On an idle network, a validator with a new disk stayed `repairing` for up to a retention.

**Cause.** Repair skipped a blob that had expired by the wall clock. `ready` counted it until the store's horizon passed it, which lags without new certificates.

**Fix.** Repair, `ready` and `repair_backlog` share one rule, the [agreed time](../agreed-time.md). The wall clock would not do: one that is ahead would give a
false `ready`. The entries stay in the store's list, so they are repaired if the clocks are set back.

**Test.** `an_expired_head_on_an_idle_network_does_not_delay_ready`.
