# Later votes of two kinds replaced those of a hidden certificate

**Found by** an independent test of completion, on seven validator processes with a retention, one liar and an app in deep debt. Two disk replacements lost the blob.

**Cause.** A validator kept only its latest vote for a blob. Two holders got a later unsigned vote, which needs `k` unsigned votes. The other two got a still later signed one, which in deep debt needs `k` claims from its timestamp.

**Fix.** A validator keeps its latest vote of each kind. Within one kind, the earliest among a certificate's signers always has `k` supporters.

| Rejected option | Why |
|---|---|
| Count signed votes for an unsigned one | A liar could again [choose a blob's timestamp](blob-certified-at-unsigned-timestamp.md) |
| Count claims from any timestamp | An app in debt could renew uncertified fragments for ever |

**Cost.** One more map in an app's index entry.

**Test.** `later_votes_of_two_kinds_do_not_replace_those_of_a_hidden_certificate`.
