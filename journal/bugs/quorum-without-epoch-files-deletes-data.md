# A quorum without its `epochs` and `format` files deleted promised data

**Found by** an independent review, on four processes. After a change to a longer retention, three validators lost both files and started with the first network file.
They agreed on the time in the first epoch, and deleted by its retention. The fault model listed that as an exception.

**Cause.** Only those two files showed that the directory had been in a later epoch.

**Fix.** The log shows it too. A start after a lock loss reads the certificates of the latest vote window, and their epoch raises the marked one, below which nothing expires.
No format changes, so it also protects the directories of 0.3.0.

**Tried first:** logging the agreement state in each new epoch. That also covers a validator that has voted in the new epoch and stored none of its certificates, which lasts for seconds.
But the rule that discards a clock error reads that state's epoch as "has signed in this epoch".

**Cost.** At nominal load, about 12,000 small reads for each of up to three windows, at a start after a lock loss. Not timed.

**Test.** `a_quorum_without_epoch_files_and_format_marks_keeps_its_fragments`, with a blob that no head names.

## Independent review

It is agreed that a validator has votes and no certificate of an epoch only for seconds. **It is refuted that nothing else remained.** Two failures showed on four processes, and both are fixed.

| Failure | Cause | Fix | Test |
|---|---|---|---|
| The quorum still deleted a promised blob, if one earlier write was dated by clocks that were ahead | The highest timestamp was of the first epoch | The start also reads the windows before the own clock and before the store's expiry time | `a_certificate_from_clocks_that_were_ahead_does_not_hide_a_later_epoch` |
| One bad sector failed every start after a lock loss, which 0.3.0 survived | The error of reading a certificate ended the start | The start skips an unreadable certificate | `bad_sectors_do_not_prevent_the_start_after_a_lock_loss` |

## The rest

The later epoch stayed unknown if all three windows were unreadable or of earlier epochs. The rule that discards a clock error has since been removed, so the first idea now works:
a validator logs its agreement state when it enters an epoch or starts in a later one, and a start after a lock loss takes that epoch. It costs one small record for each amendment, and no new format.
A validator with that record also ends no recovery in an earlier epoch. The windows remain for a directory that loses both files before its first start after the upgrade.

**Test.** `a_quorum_without_epoch_files_and_later_certificates_keeps_its_fragments`.
