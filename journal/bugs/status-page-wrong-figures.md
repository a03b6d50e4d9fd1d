# The status page showed four misleading figures

**Found by** an independent check of the page.

| Symptom | Cause | Fix |
|---|---|---|
| "Failed writes 0" while every write failed | A client that times out first drops the request before it has a status | Such a write counts as failed, even if it is certified later |
| A stalled recovery said only "comparing its inventory" | The validator reported no progress for that step | It reports the count, the remaining peers, and whether they must resolve their votes |
| A repair backlog of 0 with no validator reachable | The sum included their default values | No value, or the number of validators that the sum covers |
| A row froze while its state root was selected | It was only dimmed | It says "Paused while selected" |

All four were checked in screenshots from Chromium, on seven validators: two with failed storage, one wiped, and then all killed.

**Tests.** `a_write_that_its_client_abandons_counts_as_failed`, `a_stalled_comparison_names_the_peers_that_it_waits_for`, and in Chromium "shows no repair backlog while no
validator is reachable" and "keeps a selection across redraws".
