# An acknowledged replacement stays pending after a signer loses its disk

**Found by** an independent test of the protocol, on four honest validator processes.

**Symptom.** Header A reaches validator 0, and the app loses its log. Validators 1 to 3 certify its replacement B, and the writer is killed after the acknowledgment and before the submission.
Validator 3 loses its disk before B is completed. B's blob stays retrievable, but the head is pending and the app's writes fail, even when the writer returns with its log.

**Cause.** Validator 3 adopts `Loss` locks on A and B, so validators 0 and 3 refuse B.

**Why the validator cannot yield.** The suggestion was that a `Loss` lock yields to denials that are later than its signature. Take a dishonest app, and let validator 1 lie:

1. The app sends A to validator 0, and collects the denials of 1 to 3.
2. It signs A again, later. Validator 3 votes for that signature, and validator 0 for the first one in the liar's completion at the same timestamp. A has a hidden certificate.
3. Validator 2 votes for B. Validator 3 loses its disk.

Validator 3 now gets the same answers as in the honest run: the early signature of A from 0, and B from 1 and 2. Its vote would give B a certificate too.
This is an argument, and was not run. [Two related forks](../replacement-review.md) came from letting a holder yield.

**Fix for acknowledged writes.** B's certificate ends the wait wherever it is submitted. So the writer acknowledges a replacement only once q validators have synced its certificate,
at one more round trip for each. Syncing it to the app's log instead was rejected: the state would stay unreadable until that app returned, with a directory that it has just shown it can lose.

With [intents](../intents.md) the successor finishes A, so there is no B.

**Open** where A has no intent. A writer that crashes between the votes and that submission has acknowledged nothing, but its chain is blocked in the same way. So is that of an app which hides the certificate.

**Tests.** `a_replacement_is_acknowledged_only_once_a_quorum_has_its_certificate`. `known_issue_a_hidden_replacement_is_completed_after_a_signer_loses_its_disk` is expected to fail.
