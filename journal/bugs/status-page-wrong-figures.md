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

## On a phone, and in long lists

A second check found three more.

| Symptom | Cause | Fix |
|---|---|---|
| At a width of 390 px, "Revoked", "Equivocated" and an amendment's approvers were out of view | They were in the tables' last columns | The marks stand beside the label, and the approvers in the third column |
| A stalled recovery showed a backlog of 0 | A validator counts its missing fragments only after its peers have listed them | "Unknown", and a lower bound in the sum |
| A list with more rows looked complete | Its frame ended at a row's edge, and many browsers hide scroll bars | Lists have no frame of their own height. Past 500 apps, a last line counts the rest |

**Tests.** "fits an app's marks and an amendment's approvers on a phone", "hides no row of a list without saying so" and "follows the loss of validators, of the quorum and of the gateway".
