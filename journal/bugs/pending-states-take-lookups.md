# Two apps' pending states took all lookups of a gateway

**Found by** a review of the [gateway's memory](../gateway-memory.md).

**Symptom.** While clients read two apps with pending states, a third app's head got 429.

**Cause.** Such a lookup lasts for the whole timeout, and each app may take half of the budget.

**Fix.** Lookups that have run for 1 s share half of the budget, whatever their apps. One that finds no slot frees its memory, and starts again when it has one.

**Cost.** When every lookup takes over 1 s, half as many run at once.

**Tests.** `stalled_lookups_of_two_apps_leave_the_budget_to_the_others`, `lookups_are_served_while_clients_keep_repeating_those_of_stalled_apps`.
