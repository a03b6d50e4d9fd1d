# Clocks that were behind backdated a completed state

**Found by** an independent test of [the fix for clocks that were ahead](future-vote-is-not-completed.md), which caused it. No release has it. Four validators restarted with clocks 30 days behind, and completed
an acknowledged state at that time. After the correction its certificate had expired, and disk replacements erased the header.

**Cause.** A validator cannot tell clocks that were ahead from clocks that are behind now. A header that was ahead was completed at the present time, and any certificate ends its locks.

**Fix.** The header keeps its app's timestamp, like a blob. A quorum first locks it and signs receipts within one vote window, which excludes a rival exactly as a certificate would (S4).
A validator that sees them applies the voting rule again, and votes at the app's timestamp. The receipt names the header's hash, because those of its blob lock nothing.

| Rejected option | Why |
|---|---|
| Vote at the app's timestamp without receipts | Votes that disk losses erased on different days could add up to a fork |
| Certify at the present time, and then again at the app's | A liar or a crash can stop after the first certificate, which has ended the locks |
| Complete only the blob | The head stays pending for the size of the error, and ancestors are not copied to new disks |

**Cost.** A second round for such a header.

**Tests.** `states_that_are_completed_while_all_clocks_are_behind_keep_their_retention`, `a_future_header_gets_no_vote_on_the_receipts_of_its_blob`.
