# A flood of reads of one head got its other readers refused

**Found by** the [flood tests](../flood-tests.md), on saturated validators.

**Cause.** Lookups waited in arrival order for the shares of their state and app, and for the budget. A flood made those queues longer than their timeout of 5 s.

**Fix.** Each client address has at most one lookup in each queue, so addresses take turns.

**Test.** `a_flood_of_lookups_gets_no_other_address_refused`.
