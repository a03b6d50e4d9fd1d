# A vote for an expired ancestor was never resolved

**Found by** an independent test of completion, on seven validator processes with a retention. An app signed an expired header again, a liar had it certified as an ancestor and hid the certificate. Two disk replacements lost its blob.

**Cause.** A vote for an ancestor leaves no lock. At the app's own timestamp it left no blob vote either, since the original signers' votes were assumed to stand for it.

**Fix.** It is recorded as a vote for the blob, unless a certificate or an unresolved vote for the header is as late. Past the limit of overdue votes it needs `k` claims, like a blob.

**Cost.** One small record on a voter that never saw the header. Only the blob is completed: by its sequence, the state still reads as expired.

**Test.** `the_blob_of_an_expired_ancestor_that_a_liar_certifies_again_is_completed`.
