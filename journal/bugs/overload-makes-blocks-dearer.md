# An overload made each block cost more requests

**Found by** an independent test at the limits. Past the capacity, each block needed a confirmation and one or two pings more, and the goodput of separate clients fell.

**Cause.** Writers probed before each upload. They waited at most 100 ms for the fast quorum and 250 ms for the remaining signers, whatever the queue. A broken connection also repeated its fragment with each retry.

**Fix.** [Validators report their queues](../queue-reports.md), and both waits grow with the queueing. After a connection's failure, a request has no fragment until the validator asks for it.
An app's second large upload waits while its first is 50 ms overdue.

**Cost.** Under a queue, a newly silent validator delays a block or a certificate's submission by up to 1.5 s. A validator that was unreachable gets its fragment one round trip later.

**Tests.** `an_overload_keeps_its_goodput_and_its_cost_beside_liars`, `an_app_below_its_share_loses_no_write_to_a_flood`, `a_fragment_is_not_repeated_while_its_validator_is_unreachable` and
`separate_clients_on_a_saturated_uplink_certify_blocks_from_their_start`.
